version: 1
rules:
  - name: permit
    collection: jobs
    on: update
    fields: [status]
    allow: '!after.status.startsWith("closed") || after.permit == true'
