/** A double click acts once, whatever its first click has brought under the pointer. */

/** Longer than a double click, and than a person takes to see that something has moved. */
export const REACTION_MS = 700;
/** Two taps of a finger can be this far apart. */
const SAME_SPOT_PX = 24;

/** The browser counts clicks in `detail`, by the user's own setting, but does not count taps. */
function repeats(click: MouseEvent, last: MouseEvent): boolean {
  const distance = Math.hypot(click.screenX - last.screenX, click.screenY - last.screenY);
  const isSoon = click.timeStamp - last.timeStamp < REACTION_MS;
  return distance <= SAME_SPOT_PX && (isSoon || click.detail > last.detail);
}

export function ignoreRepeatedClicks(): void {
  let last: MouseEvent | undefined;
  let firstField: Element | null = null;
  const filter = (click: MouseEvent) => {
    // The keyboard's clicks go to the focus, which no layout moves.
    if (!click.detail) return;
    const field = (click.target as Element).closest("label");
    if (!last || !repeats(click, last)) {
      firstField = field;
    } else if (!field || field !== firstField) {
      click.preventDefault();
      click.stopPropagation();
    }
    last = click;
  };
  addEventListener("click", filter, { capture: true });
  addEventListener("beforeinput", () => (last = undefined));
}
