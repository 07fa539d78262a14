/** A button that takes no click just after it appears or moves, since that was meant for another. */

import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { REACTION_MS } from "./double-clicks.js";

interface Props {
  label: string;
  disabled: boolean;
  onClick: () => void;
}

/** How far down the page an element is, however anything is scrolled. */
function topOf(element: Element | null): number {
  return element instanceof HTMLElement ? element.offsetTop + topOf(element.offsetParent) : 0;
}

/** Changes when anything around an element grows or shrinks, which can scroll it. */
function heightAround({ parentElement: parent }: Element): number {
  return parent ? parent.scrollHeight + heightAround(parent) : 0;
}

function placeOf(element: Element) {
  const onScreen = element.getBoundingClientRect().top;
  return { onPage: topOf(element), onScreen, around: heightAround(element) };
}

type Place = ReturnType<typeof placeOf>;

/** The trader's own scrolling does not count. */
function hasMoved(from: Place, to: Place): boolean {
  return from.onPage !== to.onPage || (from.onScreen !== to.onScreen && from.around !== to.around);
}

export function SteadyButton({ label, disabled, onClick }: Props) {
  const button = useRef<HTMLButtonElement>(null);
  const state = useRef<{ place?: Place; timer?: number; isSteady?: boolean }>({}).current;
  const [, redraw] = useState<object>();
  const setSteady = (isSteady: boolean) => {
    state.isSteady = isSteady;
    redraw({});
  };
  useLayoutEffect(() => {
    const last = state.place;
    state.place = placeOf(button.current!);
    if (last && !hasMoved(last, state.place)) return;
    setSteady(false);
    clearTimeout(state.timer);
    state.timer = window.setTimeout(() => setSteady(true), REACTION_MS);
  });
  return (
    <button
      ref={button}
      disabled={disabled || !state.isSteady}
      onClick={() => state.isSteady && onClick()}
    >
      {label}
    </button>
  );
}
