// Random chains of migrations for one collection, `jobs`. Each field belongs to a topic, and no step connects two topics.

import type { Random } from "../../../../lab/harness/random.js";

export type Kind = "text" | "texts" | "int" | "enum" | "sum" | "set" | "prose" | "items";

export interface Field {
  name: string;
  topic: string;
  kind: Kind;
  /** Those of an enum. */
  values?: string[];
  /** How many of the finest possible units of a sum make one of its own. */
  unit?: number;
  /** The name of an item's text. */
  label?: string;
}

/** A step, and the fields that take the place of the one that it changes. */
type Step = [step: object, ...fields: Field[]];
type Drafter = (field: Field, fresh: () => string, random: Random) => Step;

const at = ({ name }: Field) => `jobs.${name}`;

/** `X` stands for the input of each expression. */
const convert =
  (type: string, up: string, down: string, change: (field: Field) => Partial<Field>): Drafter =>
  (field, fresh) => {
    const name = fresh();
    const [upward, downward] = [up.replaceAll("X", field.name), down.replaceAll("X", name)];
    return [
      { convert: at(field), to: { [name]: type }, up: upward, down: downward },
      { ...field, name, ...change(field) },
    ];
  };

const alter =
  (settings: object): Drafter =>
  (field) => [{ alter: at(field), ...settings }, field];

const become =
  (verb: string, preposition: string, kind?: Kind): Drafter =>
  (field, fresh) => {
    const name = fresh();
    return [
      { [verb]: at(field), [preposition]: name },
      { ...field, name, kind: kind ?? field.kind },
    ];
  };

const derive =
  (type: string, formula: string): Drafter =>
  (field, fresh) => {
    const added = { ...field, name: fresh() };
    return [{ add: at(added), type, from: formula.replace("X", field.name) }, field, added];
  };

const split: Drafter = (field, fresh, random) => {
  const into = Array.from({ length: 2 + random.below(2) }, fresh);
  return [
    { split: at(field), into, separator: random.pick([", ", " "]), rest: random.pick(into) },
    ...into.map((name) => ({ ...field, name })),
  ];
};

const changeEnum: Drafter = (field, fresh, random) => {
  const [first, second, ...rest] = random.shuffle(field.values!);
  const values = Object.fromEntries([first, ...rest].map((value) => [value, [value]]));
  if (rest.length > 0 && random.chance(0.3)) values[first].push(second);
  else Object.assign(values, { [second]: [second], [fresh()]: [first] });
  return [
    { enum: at(field), values },
    { ...field, values: Object.keys(values) },
  ];
};

const rename = become("rename", "to");
const scaled = (by: number) => (field: Field) => ({ unit: field.unit && field.unit * by });
const SCALINGS = [
  convert("int", "X * 2", "X / 2", scaled(1 / 2)),
  convert("int", "X / 4", "X * 4", scaled(4)),
];

const STEPS: Record<Kind, Drafter[]> = {
  text: [
    rename,
    split,
    split,
    become("wrap", "into", "texts"),
    alter({ default: "none" }),
    alter({ required: true, default: "nobody" }),
    derive("string", "X.upperAscii()"),
    convert("string", 'X.split(" ")[0]', "X", () => ({})),
    convert("int", "int(X)", "string(X)", () => ({ kind: "int" })),
    (field) => [{ remove: at(field) }],
  ],
  texts: [rename, become("unwrap", "into", "text")],
  int: [
    ...SCALINGS,
    alter({ default: 7 }),
    derive("int", "X + 1"),
    convert("string", "string(X)", "int(X)", () => ({ kind: "text" })),
  ],
  enum: [rename, changeEnum, changeEnum],
  sum: [rename, ...SCALINGS, alter({ default: 8 })],
  set: [rename],
  prose: [rename],
  items: [
    rename,
    (field, fresh) => [{ add: `${at(field)}.${fresh()}`, type: "int", default: 1 }, field],
    (field, fresh) => {
      const label = fresh();
      const lens = { up: `${field.label} + ""`, down: `${label} + ""` };
      return [
        { convert: at(field), from: [field.label], to: { [label]: "string" }, ...lens },
        { ...field, label },
      ];
    },
  ],
};

export class RandomSchema {
  /** These two are by version, from 0 for the first. The last adds `mark` to every item. */
  readonly steps: object[][];
  readonly fields: Field[][];
  private names = 0;

  constructor(private readonly random: Random) {
    const values = ["open", "busy", "done"];
    const items = () => ({
      ...random.pick([{ type: "list" }, { type: "array" }, { type: "array", merge: "list" }]),
      of: { text: "string" },
    });
    const first: [Kind, object | string, Partial<Field>?][] = [
      ["text", "string"],
      ["text", { type: "string", default: "Elm, York" }],
      ["int", { type: "int", required: random.chance(0.3) }],
      ["enum", { type: "enum", values }, { values }],
      [
        "sum",
        { type: "int", merge: "sum", ...(random.chance(0.5) && { default: 5 }) },
        { unit: 64 },
      ],
      ["set", { type: "array", of: "string", merge: "set" }],
      ["prose", { type: "string", merge: "text" }],
      ["items", items(), { label: "text" }],
      ["items", items(), { label: "text" }],
    ];
    const fields = first.map(([kind, , more], i) => ({
      name: kind + i,
      topic: kind + i,
      kind,
      ...more,
    }));
    const declared = Object.fromEntries(fields.map(({ name }, i) => [name, first[i][1]]));
    [this.steps, this.fields] = [[[{ create: "jobs", fields: declared }]], [fields]];
    for (let left = 1 + random.below(3); left > 0; left--) {
      const [steps, next] = this.draft();
      this.steps.push(steps);
      this.fields.push(next);
    }
    for (const field of this.fields.at(-1)!)
      if (field.kind === "items")
        this.steps.at(-1)!.push({ add: `${at(field)}.mark`, type: "string" });
  }

  /** Returns the steps and the fields of a version that could come next. */
  draft(): [object[], Field[]] {
    const { random } = this;
    const steps: object[] = [];
    const fields = this.fields.at(-1)!.flatMap((field) => {
      if (steps.length > 0 && random.chance(0.4)) return field;
      const [step, ...made] = random.pick(STEPS[field.kind])(
        field,
        () => `f${++this.names}`,
        random,
      );
      steps.push(step);
      return made;
    });
    return [steps, fields];
  }
}
