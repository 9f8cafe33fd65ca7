// Inputs that show a record's value. They store a draft as it is typed, and save one edit when the
// user has finished with them, or when they go away.

import { useDatabase } from "@shapeshift-sync/react";
import { useContext, useEffect, useState } from "react";
import { CrewContext } from "../crew";
import { DraftsContext, type Shown, type Typing } from "../drafts";
import { figure } from "../words";

interface Props<T> {
  label: string;
  /** The inspection that has the value. */
  shown: Shown;
  value: T | null;
  /** Returns the fields to write for a new value. */
  toValues(value: T | null): object;
  /** Of the form's six columns. */
  span?: number;
}

interface TextProps extends Props<string> {
  unit?: string;
  /** Returns why some text cannot be saved, if it cannot. */
  objection?(text: string): string | undefined;
}

/** Returns the drafts, and what each draft of an input has in common. */
function useDrafts({ label, toValues }: Pick<Props<never>, "label" | "toValues">) {
  const [{ space }, { version }] = [useContext(CrewContext), useDatabase()];
  const field = pathOf(toValues(null));
  return { drafts: useContext(DraftsContext), place: { space, version, label, field } };
}

/** Returns the path of the only field that some values clear. */
function pathOf(values: object): string {
  const [[name, inner]] = Object.entries(values);
  return inner ? `${name}.${pathOf(inner)}` : name;
}

export function Text(props: TextProps) {
  const { label, shown, value, toValues, span = 2, unit, objection } = props;
  const { drafts, place } = useDrafts(props);
  // What is being typed stays put, even if a change arrives meanwhile. So does the record as it
  // was shown when the typing began: overwriting that change is then a conflict.
  const [typed, setTyped] = useState<{ text: string; was: string; shown: Shown; typing: Typing }>();
  const [error, setError] = useState<string>();
  const type = (text: string) => {
    const now = { ...(typed ?? { was: value ?? "", shown, typing: drafts.begin() }), text };
    setTyped(now);
    const problem = objection?.(text);
    // A figure is shown rounded, so to write back the same text could change it.
    const change = () => (text === now.was ? {} : toValues(text || null));
    const values = problem ? undefined : change();
    now.typing.store({ ...place, text, shown: now.shown, values, problem });
  };
  const finish = () => {
    if (!typed) return;
    const refusal = objection?.(typed.text);
    if (refusal || typed.text === (value ?? "")) typed.typing.cancel();
    else void typed.typing.finish();
    setError(refusal);
    setTyped(undefined);
  };
  // An input that goes away gets no blur.
  const typing = typed?.typing;
  useEffect(() => () => void typing?.finish(), [typing]);
  return (
    <label className="field" style={{ gridColumn: `span ${span}` }}>
      <span>{label}</span>
      <input
        aria-label={label}
        aria-invalid={!!error}
        value={typed?.text ?? value ?? ""}
        onChange={(event) => type(event.target.value)}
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
export function Amount({ value, toValues, whole, ...props }: AmountProps) {
  const parse = (text: string | null) => toValues(text?.trim() ? Number(text) : null);
  const text = value === null ? null : figure(value, props.unit);
  return (
    <Text {...props} value={text} toValues={parse} objection={whole ? unlessWhole : unlessNumber} />
  );
}

export function Choice<T extends string>(props: Props<T> & { options: readonly NoInfer<T>[] }) {
  const { label, shown, value, toValues, span = 2, options } = props;
  const { drafts, place } = useDrafts(props);
  const choose = (text: string) => {
    const typing = drafts.begin();
    typing.store({ ...place, text, shown, values: toValues((text as T) || null) });
    return typing.finish();
  };
  return (
    <label className="field" style={{ gridColumn: `span ${span}` }}>
      <span>{label}</span>
      <select
        aria-label={label}
        value={value ?? ""}
        onChange={(event) => choose(event.target.value)}
      >
        {["", ...options].map((option) => (
          <option key={option}>{option}</option>
        ))}
      </select>
      <i key={value} className="flash" />
    </label>
  );
}
