# ../../queries.md says how to read this file.
migrations:
  - version: 1
    steps:
      - create: assets
        fields: {name: string}
      - create: jobs
        fields:
          status: string
          urgent: bool
          minutes: int
          cable_cm: number
          price: decimal
          due: timestamp
          asset_id: string
          tags: {type: array, of: string}
  - version: 2
    steps:
      - {rename: jobs.asset_id, to: site.asset}
      - {convert: jobs.minutes, to: {seconds: int}, up: minutes * 60, down: seconds / 60}
      - enum: jobs.status
        values: {open: [open, new], done: [done], other: [other]}
        fallback: other

records:
  assets:
    - {id: pole, name: Pole}
    - {id: pump, name: Pump}
  jobs:
    - {id: a, status: open, urgent: true, minutes: 30, cable_cm: 0.1, price: "9.50", due: "2026-03-01T10:00:00+02:00", asset_id: pole, tags: [gas]}
    - {id: b, status: new, urgent: false, minutes: 15, cable_cm: 0.2, price: "9.5", due: "2026-03-01T08:00:00Z", asset_id: pole, tags: [gas, night]}
    - {id: c, status: open, urgent: false, cable_cm: 0.3, price: "-0.025", due: "2026-03-01T08:00:00.250Z", asset_id: pump}
    - {id: d, status: done, minutes: -5, cable_cm: 1.0e+20, price: "10", asset_id: nowhere}
    - {id: e, minutes: 7, cable_cm: -1.0e+20}
    - {id: f, status: done, minutes: 1000, asset_id: pole}
deleted: [jobs/f, assets/pump]

vectors:
  in finds any of its values:
    list: {where: {id: {in: [d, a, f, z]}}}
    gives: [a, d]
  in finds a null:
    list: {where: {status: {in: [null, new]}}}
    gives: [b, e]
  in compares decimals as numbers:
    list: {where: {price: {in: ["9.500"]}}}
    gives: [a, b]
  in compares timestamps as instants:
    list: {where: {due: {in: ["2026-03-01T09:00:00+01:00"]}}}
    gives: [a, b]
  in compares arrays whole:
    list: {where: {tags: {in: [[gas], [night]]}}}
    gives: [a]
  in with no values finds nothing:
    list: {where: {minutes: {in: []}}}
    gives: []
  in needs a list:
    list: {where: {status: {in: open}}}
    fails: takes a list
  nulls are lowest, and ties go by id:
    list: {orderBy: -due, offset: 1, limit: 3}
    gives: [a, b, d]
  a bound leaves out nulls:
    list: {where: {minutes: {lt: 15}}}
    gives: [d, e]
  ne keeps nulls:
    list: {where: {status: {ne: open}}}
    gives: [b, d, e]
  all operators of a field must hold:
    list: {where: {cable_cm: {gt: 0.1, lte: 0.3}}}
    gives: [b, c]
  one branch of an or must hold:
    list: {where: {urgent: false, or: [{status: new}, {price: {lt: "0"}}, {id: a}]}}
    gives: [b, c]
  an or with no branches finds nothing:
    list: {where: {or: []}}
    gives: []
  contains ignores case and accents:
    list: {where: {asset_id: {contains: ÓL}}}
    gives: [a, b]
  contains finds a whole item of an array:
    list: {where: {or: [{tags: {contains: night}}, {tags: {contains: ga}}]}}
    gives: [b]
  a number contains nothing:
    list: {where: {minutes: {contains: 1}}}
    fails: not text or an array
  an unknown operator is refused:
    list: {where: {minutes: {over: 1}}}
    fails: '"over" is not one of'
  a bound must be of its field's type:
    list: {where: {due: {gt: tomorrow}}}
    fails: not an RFC 3339 timestamp
  numbers are in order on both sides of zero:
    list: {orderBy: cable_cm}
    gives: [e, a, b, c, d]
  so are decimals:
    list: {orderBy: -price}
    gives: [d, a, b, c, e]
  a second order breaks the ties of the first:
    list: {orderBy: [-urgent, -id]}
    gives: [a, c, b, e, d]
  after goes on from a record, even within a tie:
    list: {orderBy: -price, after: {id: a, price: "9.500"}, limit: 2}
    gives: [b, c]
  after takes a record that does not match:
    list: {where: {status: open}, orderBy: minutes, after: {id: b, minutes: 15}}
    gives: [a]
  after needs the fields of the order:
    list: {orderBy: minutes, after: {id: b}}
    fails: has no "minutes"
  a nested field may be named either way:
    version: 2
    list: {where: {site: {asset: pole}, site.asset: {ne: null}}, orderBy: -seconds}
    gives: [a, b]
  deleted records are listed apart:
    list: {deleted: true}
    gives: [f]

  without by there is one group:
    aggregate: {sum: minutes}
    gives: [{by: {}, count: 5, sum: {minutes: 47}}]
  that group is there even if nothing matches:
    aggregate: {where: {status: lost}, sum: [minutes, price]}
    gives: [{by: {}, count: 0, sum: {minutes: 0, price: "0"}}]
  other groups are not:
    aggregate: {where: {status: lost}, by: status}
    gives: []
  groups are in order, and null is a group:
    aggregate: {by: status, sum: minutes}
    gives:
      - {by: {status: null}, count: 1, sum: {minutes: 7}}
      - {by: {status: done}, count: 1, sum: {minutes: -5}}
      - {by: {status: new}, count: 1, sum: {minutes: 15}}
      - {by: {status: open}, count: 2, sum: {minutes: 30}}
  several fields make a group:
    aggregate: {by: [urgent, asset_id], where: {id: {ne: e}}}
    gives:
      - {by: {urgent: null, asset_id: nowhere}, count: 1, sum: {}}
      - {by: {urgent: false, asset_id: pole}, count: 1, sum: {}}
      - {by: {urgent: false, asset_id: pump}, count: 1, sum: {}}
      - {by: {urgent: true, asset_id: pole}, count: 1, sum: {}}
  a sum of numbers is rounded once, at its end:
    aggregate: {sum: cable_cm}
    gives: [{by: {}, count: 5, sum: {cable_cm: 0.6}}]
  a sum of decimals is exact:
    aggregate: {sum: price}
    gives: [{by: {}, count: 5, sum: {price: "28.975"}}]
  decimals that are equal are one group:
    aggregate: {by: price, sum: price, where: {price: {ne: null}}}
    gives:
      - {by: {price: "-0.025"}, count: 1, sum: {price: "-0.025"}}
      - {by: {price: "9.5"}, count: 2, sum: {price: "19"}}
      - {by: {price: "10"}, count: 1, sum: {price: "10"}}
  timestamps of one instant are one group:
    aggregate: {by: due, where: {due: {gte: "2026-03-01"}}}
    gives:
      - {by: {due: "2026-03-01T08:00:00Z"}, count: 2, sum: {}}
      - {by: {due: "2026-03-01T08:00:00.25Z"}, count: 1, sum: {}}
  deleted records are counted apart:
    aggregate: {deleted: true, sum: minutes}
    gives: [{by: {}, count: 1, sum: {minutes: 1000}}]
  a later version groups and adds its own values:
    version: 2
    aggregate: {by: [status, site.asset], sum: seconds, where: {status: open}}
    gives:
      - {by: {status: open, site.asset: pole}, count: 2, sum: {seconds: 2700}}
      - {by: {status: open, site.asset: pump}, count: 1, sum: {seconds: 0}}
  a field of another version is refused:
    version: 2
    aggregate: {sum: minutes}
    fails: no field "minutes"
  text has no sum:
    aggregate: {sum: status}
    fails: not a number
  an array makes no group:
    aggregate: {by: tags}
    fails: cannot be grouped
  by takes names:
    aggregate: {by: {status: true}}
    fails: name of a field
  an unknown option is refused:
    aggregate: {by: status, limit: 2}
    fails: '"limit" is not one of'

  a reference to nothing, or to a deleted record, keeps its row:
    list: {orderBy: -minutes, with: {asset: [assets, asset_id]}}
    gives:
      - {record: a, asset: pole}
      - {record: b, asset: pole}
      - {record: e, asset: null}
      - {record: d, asset: null}
      - {record: c, asset: null}
  a later version joins by its own field:
    version: 2
    list: {limit: 1, with: {asset: [assets, site.asset], itself: [jobs, id]}}
    gives: [{record: a, asset: pole, itself: a}]
  a number holds no id:
    list: {with: {asset: [assets, minutes]}}
    fails: cannot hold an id
  a reference needs a field that the version has:
    list: {with: {asset: [assets, site.asset]}}
    fails: no field "site.asset"
  the name record is taken:
    list: {with: {record: [assets, asset_id]}}
    fails: cannot be a name
