// The ways in which this release is meant to differ from what release 0.1 showed. README.md gives the reason for each.
// Each rule puts one exact expectation in place of another, so a value that stays as it was is a difference too.
import { canonical } from "./observe.mjs";

const isOn = (id) => (conflict) => (conflict.record ?? conflict.id) === id;
const without = (list, ...tests) =>
  list?.filter((each) => !tests.some((test) => test(each)));

/** Each has the names of the values that it concerns. It changes `wanted`, or returns it and what was `got` as they are to be compared. */
const rules = [
  {
    names: /^offline device tom v7 \S+ parts$/,
    apply(wanted, got) {
      const bySku = (parts) =>
        Object.fromEntries(
          Object.entries(parts).map(([id, part]) => [
            `${id.split("~")[0]} ${part.sku}`,
            part,
          ]),
        );
      return [wanted, got].map((parts) => ({
        count: Object.keys(parts).length,
        ...bySku(parts),
      }));
    },
  },
  {
    names: /^(reconnected|final) .*north:crew-12.* (inspections|parts)$/,
    apply(wanted) {
      const parts = wanted["keyed-2"]?.parts ?? Object.values(wanted);
      for (const part of parts) if (part.sku === "bolt") part.qty = 8;
    },
  },
  {
    names:
      /^(reconnected|final) (http north:crew-12|device ana) v\d conflicts$/,
    apply(wanted, got) {
      const boltIn = ({ set }) =>
        (set.parts?.find(({ sku }) => sku === "bolt") ?? set).qty;
      const summary = ({ kind, rejected, lost, won }) => ({
        summary: [kind, rejected, lost.subject, boltIn(lost), boltIn(won)],
      });
      return [
        [...wanted, { summary: ["overwrite", true, "ana", 9, 8] }],
        [
          ...without(got, isOn("keyed")),
          ...got.filter(isOn("keyed")).map(summary),
        ],
      ];
    },
  },
  {
    names: /^(reconnected|final) .*north:crew-12.* inspections deleted$/,
    apply({ given }) {
      if ("depth_m" in given) given.depth_m = 0.77;
      else given.depth_cm = 77;
    },
  },
  {
    names: /^(reconnected|final) .* (rejected|rejections)$/,
    apply: (wanted, got) => [
      without(wanted, (edit) => edit.ops?.[0].id === "given"),
      got,
    ],
  },
  {
    names: /^(reconnected|final) .* conflicts$/,
    apply(wanted) {
      for (const conflict of wanted.filter(isOn("given")))
        delete conflict.rejected;
    },
  },
  {
    names: /^final .* conflicts$/,
    apply(wanted, got) {
      const isTitle = (c) => c.id === "fought" && c.fields.includes("title");
      return [without(wanted, isTitle, isOn("gone"), isOn("keyed-3")), got];
    },
  },
];

/** Returns what release 0.1 showed and what this one does, once the intended differences are allowed for. */
export function allow(name, wanted, got) {
  let pair = [structuredClone(wanted), got];
  for (const { names, apply } of rules)
    if (wanted && names.test(name)) pair = apply(...pair) ?? pair;
  return pair.map(canonical);
}
