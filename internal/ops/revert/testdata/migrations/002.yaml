version: 2
steps:
  - {split: jobs.address, into: [street, city], separator: ", ", rest: street}
  - {remove: jobs.fax}
  - {convert: jobs.parts, to: {boxes: int}, up: parts / 12, down: boxes * 12}
  - {add: jobs.label, type: string, from: title}
  - {add: jobs.checks.by, type: string}
  - {extract: orders, key: customer, into: customers, reference: customer_id}
  - {add: customers.address, type: string, from: orders.address.last()}
  - {partition: extras, into: alarms, where: 'kind == "alarm"'}
  - {union: [calls, emails], into: contacts, by: kind}
  - {wrap: bills.visit, into: visits}
