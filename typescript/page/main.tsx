/** The trading page. It holds only an agent's key, and trusts no gateway that did not serve it. */

import { render } from "preact";
import { messageOf } from "../src/errors.js";
import { App } from "./app.js";
import { ignoreRepeatedClicks } from "./double-clicks.js";
import { openSession } from "./session.js";

ignoreRepeatedClicks();
render(<p class="splash">Connecting…</p>, document.body);
try {
  const session = await openSession();
  render(<App session={session} />, document.body);
} catch (error) {
  render(
    <p class="splash" role="alert">
      The page cannot start: {messageOf(error)}
    </p>,
    document.body,
  );
}
