# Each edit must pass a rule that reads its record. None of the fleet's edits breaks one.
version: 5
rules:
  - name: own-inspections
    collection: inspections
    on: [update, delete]
    allow: (before.inspectors != null && auth.sub in before.inspectors) || auth.sub != "guest"
  - name: approval
    collection: inspections
    fields: [status]
    allow: after.status != "done" || auth.sub != "trainee"
  - name: depth
    collection: inspections
    valid: depth_cm >= 0.0 && depth_cm <= 2000.0
  - name: own-photos
    collection: photos
    allow: parent.status != "done" || auth.sub != "guest"
  - name: reading
    collection: checks.source
    valid: items.all(item, item.reading >= 0.0)
