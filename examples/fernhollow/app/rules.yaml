# Who may do what. The rules use version 5's names, and hold for the edits of every version.
version: 5

# A contractor's token has only a part of a crew's space: the inspections that name him, without their prices.
scopes:
  - collection: inspections
    match: [{ record: inspectors, token: auth.name }]
hide:
  - { collection: inspections, fields: [price], unless: auth.role == "supervisor" }

rules:
  - name: approval
    collection: inspections
    on: [create, update]
    fields: [status]
    allow: after.status != "done" || auth.role == "supervisor"
    message: Only a supervisor may approve an inspection

  - name: approved-is-final
    collection: inspections
    on: [update, delete]
    allow: before.status != "done" || auth.role == "supervisor"
    message: Only a supervisor may change an approved inspection

  # Anybody may still add a photo, since one that was taken offline can arrive after the approval.
  - name: approved-photos-are-final
    collection: photos
    on: [update, delete]
    allow: parent.status != "done" || auth.role == "supervisor"
    message: Only a supervisor may change the photos of an approved inspection

  - name: reassignment
    collection: inspections
    on: move
    allow: auth.role == "dispatcher"
    message: Only a dispatcher may reassign an inspection

  - name: depth
    collection: inspections
    valid: depth_cm >= 0.0 && depth_cm <= 2000.0
    message: A depth must be between 0 and 20 metres
