/** A button that takes no click just after it appears or moves, since that was meant for another. */

import { useLayoutEffect, useRef, useState } from "preact/hooks";

/** Longer than a double click, and than a person takes to see that a row has moved. */
const STEADY_MS = 700;

interface Props {
  label: string;
  disabled: boolean;
  onClick: () => void;
}

/** How far down the page an element is, however anything is scrolled. */
function topOf(element: Element | null): number {
  return element instanceof HTMLElement ? element.offsetTop + topOf(element.offsetParent) : 0;
}

export function SteadyButton({ label, disabled, onClick }: Props) {
  const button = useRef<HTMLButtonElement>(null);
  const place = useRef({ top: NaN, isSteady: false });
  const [, redraw] = useState<object>();
  useLayoutEffect(() => {
    const moved = { top: topOf(button.current), isSteady: false };
    if (moved.top === place.current.top) return;
    place.current = moved;
    redraw({});
    setTimeout(() => {
      moved.isSteady = true;
      redraw({});
    }, STEADY_MS);
  });
  return (
    <button
      ref={button}
      disabled={disabled || !place.current.isSteady}
      onClick={() => place.current.isSteady && onClick()}
    >
      {label}
    </button>
  );
}
