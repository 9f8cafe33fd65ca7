// The schema and the rules under which the shapes are played.

export const V1 = `version: 1
steps:
  - create: jobs
    fields:
      title: string
      status: string
      address: string
      cable_cm: number
      reading: int
      approved: int
      photo: file
      minutes: {type: int, default: 0, merge: sum}
      notes: {type: string, merge: text}
      checks: {type: array, of: {label: string, value: int}}
      steps: {type: list, of: {label: string, value: int}}
`;

export const V2 = `version: 2
steps:
  - split: jobs.address
    into: [street, town, postcode]
    separator: ", "
`;

/** Version 3, with a lens that is right if `centimetres` is 100. */
export const v3 = (centimetres: number) => `version: 3
steps:
  - convert: jobs
    from: [cable_cm]
    to: {cable_m: number}
    up: {cable_m: cable_cm / ${centimetres}.0}
    down: {cable_cm: cable_m * ${centimetres}.0}
`;

export const MIGRATIONS = [V1, V2, v3(100)];

/** A file of rules that has only this one. */
export const rule = (fields: string) =>
  `version: 1\nrules:\n  - {name: guard, ${fields}}\n`;
