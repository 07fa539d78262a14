/** The pieces that panels are made of. Preact writes every string as text. */

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { MarketId } from "../src/index.js";
import { useDesk } from "./desk.js";

const ROWS_AT_ONCE = 50;

interface PanelProps {
  title: string;
  area: string;
  /** Takes the title's place. */
  head?: ComponentChildren;
  trouble?: string;
  children: ComponentChildren;
}

export function Panel({ title, area, head, trouble, children }: PanelProps) {
  return (
    <section class={`panel ${area}`} aria-label={title}>
      <header>{head ?? <h2>{title}</h2>}</header>
      {trouble && <p class="note warn">Not current: {trouble}</p>}
      <div class={trouble ? "content stale" : "content"}>{children}</div>
    </section>
  );
}

interface ChoiceProps<T extends string> {
  label: string;
  options: Record<T, string>;
  value: T | undefined;
  onChange: (value: T) => void;
  look?: string;
}

export function Choice<T extends string>({
  label,
  options,
  value,
  onChange,
  look = "tabs",
}: ChoiceProps<T>) {
  return (
    <div class={look} role="group" aria-label={label}>
      {(Object.keys(options) as T[]).map((it) => (
        <button
          key={it}
          type="button"
          value={it}
          aria-pressed={it === value}
          onClick={() => onChange(it)}
        >
          {options[it]}
        </button>
      ))}
    </div>
  );
}

interface FieldProps {
  label: string;
  unit: string;
  value: string;
  onInput: (value: string) => void;
  placeholder?: string;
}

export function Field({ label, unit, value, onInput, placeholder = "0" }: FieldProps) {
  return (
    <label class="field">
      <span>{label}</span>
      <input
        aria-label={label}
        inputMode="decimal"
        autocomplete="off"
        placeholder={placeholder}
        value={value}
        onInput={(event) => onInput(event.currentTarget.value)}
      />
      <span>{unit}</span>
    </label>
  );
}

export function Figures({
  of,
  isStale,
}: {
  of: Record<string, ComponentChildren>;
  isStale?: boolean;
}) {
  return (
    <dl class={isStale ? "stale" : undefined}>
      {Object.entries(of).map(([name, value]) => (
        <div key={name}>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

interface TableProps<Row> {
  rows: Row[] | undefined;
  id: (row: Row) => string | number;
  columns: Record<string, (row: Row) => ComponentChildren>;
  whenEmpty: string;
}

export function Table<Row>({ rows, id, columns, whenEmpty }: TableProps<Row>) {
  const [shown, setShown] = useState(ROWS_AT_ONCE);
  if (!rows?.length) return <p class="empty">{rows ? whenEmpty : "Loading…"}</p>;
  return (
    <>
      <table>
        <thead>
          <tr>
            {Object.keys(columns).map((it) => (
              <th key={it}>{it}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.slice(0, shown).map((row) => (
            <tr key={id(row)}>
              {Object.entries(columns).map(([label, show]) => (
                <td key={label} data-label={label}>
                  {show(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {shown < rows.length && (
        <button class="more" onClick={() => setShown(2 * shown)}>
          Show more of {rows.length}
        </button>
      )}
    </>
  );
}

export function MarketLink({ id }: { id: MarketId }) {
  const name = useDesk().marketOf(id)?.name ?? `market ${id}`;
  return <a href={`#${encodeURIComponent(name)}`}>{name}</a>;
}

/** Only a name that is plain goes into a command as it is, since a gateway may have made it up. */
export function shellWord(name: string, placeholder = "ASSET"): string {
  return /^\w[\w.-]*$/.test(name) ? name : placeholder;
}

/** Commands for the trader's own terminal. */
export function Shell({ lines }: { lines: string[] }) {
  const [copied, setCopied] = useState("");
  const text = lines.join("\n");
  const copy = () => void navigator.clipboard.writeText(`${text}\n`).then(() => setCopied(text));
  return (
    <div class="shell">
      <pre>{text}</pre>
      <button type="button" onClick={copy}>
        {copied === text ? "Copied" : "Copy"}
      </button>
    </div>
  );
}
