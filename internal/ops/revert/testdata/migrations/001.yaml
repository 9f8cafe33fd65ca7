version: 1
steps:
  - create: jobs
    fields:
      title: string
      address: string
      fax: string
      notes: {type: string, merge: text}
      parts: {type: int, merge: sum}
      crew: {type: array, of: string, merge: set}
      checks: {type: array, of: {name: string, result: string}}
      tools: {type: array, of: {name: string}, merge: list}
      plan: file
      photos: {type: list, of: {url: string}}
  - {create: visits, fields: {job: {type: ref, to: jobs, on_delete: cascade}, after: {type: ref, to: jobs}}}
  - {create: orders, fields: {customer: string, address: string}}
  - {create: extras, fields: {kind: string, text: string}}
  - {create: calls, fields: {text: string}}
  - {create: emails, fields: {text: string}}
  - {create: bills, fields: {visit: {type: ref, to: visits}}}
