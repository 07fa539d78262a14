/** The dialog that changes an open order. */

import { useEffect, useRef, useState } from "preact/hooks";
import { messageOf } from "../src/errors.js";
import { type OpenOrder, orders } from "../src/index.js";
import { useDesk } from "./desk.js";
import { amount, parseTyped } from "./format.js";
import { usePolled } from "./live.js";
import { describeAmendment, reportOf } from "./outcomes.js";
import { Field } from "./parts.js";
import { requireNotReached } from "./ticket.js";

export function Amendment({
  open: { id, order },
  onClose,
}: {
  open: OpenOrder;
  onClose: () => void;
}) {
  const { session, sender, prices, marketOf } = useDesk();
  const [market, dialog] = [marketOf(order.market)!, useRef<HTMLDialogElement>(null)];
  const before = {
    Price: "price" in order.kind ? order.kind.price : "",
    Trigger: order.trigger?.mark ?? "",
    Total: "",
  };
  const [typed, setTyped] = useState(before);
  const [mistake, setMistake] = useState("");
  const readReport = () => reportOf(session.client, session.account!, id);
  const { value: report, trouble } = usePolled(String(id), readReport, 1_000);
  useEffect(() => dialog.current!.showModal(), []);

  type Label = keyof typeof before;
  const changed = (label: Label, step: string) =>
    typed[label] === before[label] ? undefined : parseTyped(label, typed[label], step);
  const submit = (event: Event) => {
    event.preventDefault();
    try {
      const changes = {
        price: changed("Price", market.tick),
        trigger: changed("Trigger", market.tick),
        total: changed("Total", market.lot),
      };
      if (order.trigger && changes.trigger) {
        requireNotReached(
          order.side,
          { ...order.trigger, mark: changes.trigger },
          prices.value?.marks.get(market.id),
        );
      }
      if (Object.values(changes).some(Boolean)) {
        sender.send(`Amend order ${id}`, async () => {
          const result = await session.client.order(orders.modify(id, changes));
          const hasEnded = result.type !== "placed" || !+result.open;
          const last = hasEnded ? await readReport().catch(() => null) : null;
          return describeAmendment(result, market, last?.partial ? undefined : last?.filled);
        });
      }
      dialog.current!.close();
    } catch (error) {
      setMistake(messageOf(error));
    }
  };
  const field = (label: Label, unit: string, placeholder?: string) => (
    <Field
      label={label}
      unit={unit}
      placeholder={placeholder}
      value={typed[label]}
      onInput={(it) => setTyped({ ...typed, [label]: it })}
    />
  );
  return (
    <dialog ref={dialog} aria-label="Amend" onClose={onClose}>
      <form onSubmit={submit}>
        <h2>
          Amend: {order.side} {order.size} {market.name}
        </h2>
        {before.Price && field("Price", "USD")}
        {before.Trigger && field("Trigger", "USD")}
        {field("Total", market.name, "unchanged")}
        <p class="quiet">
          The total counts what has already filled.
          {report &&
            !report.partial &&
            !trouble &&
            ` It is ${amount(report.order.size)}, of which ${amount(report.filled)} has filled.`}
        </p>
        {mistake && (
          <p role="alert" class="sell">
            {mistake}
          </p>
        )}
        <button class="primary">Save</button>
        <button type="button" onClick={() => dialog.current!.close()}>
          Leave as it is
        </button>
      </form>
    </dialog>
  );
}
