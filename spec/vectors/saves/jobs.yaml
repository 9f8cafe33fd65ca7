# ../../device.md says how to read this file.
migrations:
  - version: 1
    steps:
      - create: jobs
        fields:
          notes: string
          site.gate: string
          site.key: string
          stock: {type: int, merge: sum}
          tags: {type: list, of: string}
          steps: {type: list, fields: {what: string, done: bool, checks: {type: list, fields: {text: string}}}}

record:
  notes: Old
  site: {gate: Red, key: Brass}
  stock: 10
  tags: [gas, night]
  steps:
    - &drain {id: a, what: Drain, done: false, checks: [{id: x, text: Valve}]}
    - &seal {id: b, what: Seal, done: false, checks: []}
    - &test {id: c, what: Test, done: false, checks: []}

vectors:
  lists that have not changed are not written:
    colleague: {tags: [gas], steps: [*seal, *test]}
    saves: [{set: {notes: New}}]
    gives: {notes: New, tags: [gas], steps: [{what: Seal}, {what: Test}]}
  a nested field is written alone:
    colleague: {site: {gate: Red, key: Steel}}
    saves: [{set: {site: {gate: Blue, key: Brass}}}]
    gives: {site: {gate: Blue, key: Steel}}
  a field that both change is a conflict:
    colleague: {notes: His}
    saves: [{set: {notes: Hers}}]
    gives: {notes: Hers}
    conflicts: 1
  an item that a colleague has added stays:
    colleague: {steps: [*drain, *seal, *test, {what: Paint}]}
    saves: [{set: {steps: [*seal, *test]}}]
    gives: {steps: [{what: Seal}, {what: Test}, {what: Paint}]}
  an item that a colleague has removed stays away:
    colleague: {steps: [*drain, *test]}
    saves: [{set: {steps: [{what: Isolate}, *drain, *seal, *test]}}]
    gives: {steps: [{what: Isolate}, {what: Drain}, {what: Test}]}
  two changes to one item merge:
    colleague: {steps: [*drain, {id: b, what: Reseal, done: false, checks: []}, *test]}
    saves: [{set: {steps: [*drain, {id: b, what: Seal, done: true, checks: []}, *test]}}]
    gives: {steps: [{what: Drain}, {what: Reseal, done: true}, {what: Test}]}
  an item moves with a colleague's change:
    colleague: {steps: [*drain, *seal, {id: c, what: Test, done: true, checks: []}]}
    saves: [{set: {steps: [*test, *drain, *seal]}}]
    gives: {steps: [{what: Test, done: true}, {what: Drain}, {what: Seal}]}
  a list inside an item merges too:
    colleague: {steps: [{id: a, what: Drain, done: false, checks: [{id: x, text: Valve}, {text: Tap}]}, *seal, *test]}
    saves: [{set: {steps: [{id: a, what: Drain, done: false, checks: [{id: x, text: Main valve}]}, *seal, *test]}}]
    gives: {steps: [{checks: [{text: Main valve}, {text: Tap}]}, {what: Seal}, {what: Test}]}
  a change to an item that a colleague has removed is a conflict:
    offline: true
    colleague: {steps: [*drain, *test]}
    saves: [{set: {steps: [*drain, {id: b, what: Seal, done: true, checks: []}, *test]}}]
    gives: {steps: [{what: Drain}, {what: Test}]}
    conflicts: 1
  plain values are matched by their content:
    colleague: {tags: [gas, night, urgent]}
    saves: [{set: {tags: [night]}}]
    gives: {tags: [night, urgent]}
  a form goes on from what it has saved:
    saves: [{set: {tags: [gas, night, roof], stock: 8}}, {set: {tags: [night, roof, wet], stock: 7}}]
    gives: {tags: [night, roof, wet], stock: 7}
  a form takes back an item that it has added:
    saves: [{set: {steps: [*drain, *seal, *test, {what: Paint}]}}, {set: {steps: [*drain, *seal, *test]}}]
    gives: {steps: [{what: Drain}, {what: Seal}, {what: Test}]}
  a save that is repeated adds nothing twice:
    saves: [{set: {tags: [gas, night, roof]}}, {stale: true, set: {tags: [gas, night, roof, wet]}}]
    gives: {tags: [gas, night, roof, wet]}
  a stale save takes nothing back unasked:
    saves: [{set: {tags: [gas, night, roof]}}, {stale: true, set: {tags: [wet, gas, night]}}]
    gives: {tags: [wet, gas, night, roof]}
    rejected: 1
  a sum adds the form's difference, and two typed figures are a conflict:
    colleague: {stock: 15}
    saves: [{set: {stock: 7}}]
    gives: {stock: 12}
    conflicts: 1
