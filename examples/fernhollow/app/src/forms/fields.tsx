// Inputs that show a record's value, and save one edit when the user has finished with them.

import { useEffect, useState } from "react";
import { figure } from "../words";

interface Props<T> {
  label: string;
  value: T | null;
  save(value: T | null): unknown;
  /** Of the form's six columns. */
  span?: number;
}

interface TextProps extends Props<string> {
  unit?: string;
  /** Returns why some text cannot be saved, if it cannot. */
  objection?(text: string): string | undefined;
}

export function Text(props: TextProps) {
  const { label, value, save, span = 2, unit, objection } = props;
  // What is being typed stays put, even if a change arrives meanwhile. So does `save`, which holds
  // the record as it was shown when the typing began: overwriting that change is then a conflict.
  const [typing, setTyping] = useState<{ text: string; save: typeof save }>();
  const [error, setError] = useState<string>();
  const finish = () => {
    if (!typing) return;
    const refusal = objection?.(typing.text);
    if (!refusal && typing.text !== (value ?? "")) typing.save(typing.text || null);
    setError(refusal);
    setTyping(undefined);
  };
  // A reload gives no blur. The browser asks before it leaves, since the save takes a moment.
  useEffect(() => {
    if (!typing) return undefined;
    const leave = (event: Event) => {
      event.preventDefault();
      finish();
    };
    addEventListener("beforeunload", leave);
    return () => removeEventListener("beforeunload", leave);
  });
  return (
    <label className="field" style={{ gridColumn: `span ${span}` }}>
      <span>{label}</span>
      <input
        aria-label={label}
        aria-invalid={!!error}
        value={typing?.text ?? value ?? ""}
        onChange={(event) => setTyping({ save, ...typing, text: event.target.value })}
        onBlur={finish}
        onKeyDown={(event) => event.key === "Enter" && event.currentTarget.blur()}
      />
      {unit && <small>{unit}</small>}
      {error && <em role="alert">{error}</em>}
      <i key={value} className="flash" />
    </label>
  );
}

/** A blank is no mistake: it clears the field. */
function unlessNumber(text: string) {
  const isNumber = /^\s*([-+]?(\d+\.?\d*|\.\d+))?\s*$/.test(text) && Number.isFinite(Number(text));
  return isNumber ? undefined : `“${text}” is not a number like 12.5, so it was not saved.`;
}

function unlessWhole(text: string) {
  const isWhole = !unlessNumber(text) && Number.isSafeInteger(Number(text));
  return isWhole ? undefined : `“${text}” is not a whole number like 2, so it was not saved.`;
}

type AmountProps = Props<number> & { unit?: string; whole?: boolean };

/** It takes text, because an input of type number reports "53-" as empty and "1,5" as 15. */
export function Amount({ value, save, whole, ...props }: AmountProps) {
  const saveText = (text: string | null) => save(text?.trim() ? Number(text) : null);
  const text = value === null ? null : figure(value, props.unit);
  return (
    <Text {...props} value={text} save={saveText} objection={whole ? unlessWhole : unlessNumber} />
  );
}

export function Choice<T extends string>(props: Props<T> & { options: readonly NoInfer<T>[] }) {
  const { label, value, save, span = 2, options } = props;
  return (
    <label className="field" style={{ gridColumn: `span ${span}` }}>
      <span>{label}</span>
      <select
        aria-label={label}
        value={value ?? ""}
        onChange={(event) => save((event.target.value as T) || null)}
      >
        {["", ...options].map((option) => (
          <option key={option}>{option}</option>
        ))}
      </select>
      <i key={value} className="flash" />
    </label>
  );
}
