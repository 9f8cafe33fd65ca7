# The hot crew, with notes that merge as text and a priority that is a sum.
extends: hot-crew.yaml
migrations: [../../examples/fernhollow/migrations, merging]
