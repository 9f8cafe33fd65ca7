version: 1
steps:
  - create: jobs
    fields:
      title: { type: string, required: true }
      size: { type: int, default: 1 }
      price: { type: number, default: 2 }
      hours: { type: number, merge: sum, default: 0 }
      currency: { type: string, default: '$x \ "é😀"' }
      done: bool
      photo: file
      due-at: timestamp
      class: string
      state:
        { type: enum, values: [open, 'said "no"', "2nd", OPEN], default: open }
      extra: { type: json, default: { a: [1] } }
      marks: { type: array, of: { type: enum, values: [a, b] } }
      points: { type: array, of: { x: number, y: number } }
      readings: { type: map, of: number }
      site: { city: { type: string, required: true }, geo: { lat: number } }
      tags: { type: list, of: string }
      visits:
        {
          type: list,
          of:
            {
              who: { type: string, required: true },
              psi: { type: list, of: number },
            },
        }
  - create: string
  - create: name
