version: 1
description: Fernhollow's inspections, with notes that merge, the minutes that were worked, and a checklist
steps:
  - create: inspections
    fields:
      title: {type: string, required: true}
      address: string
      status: string
      notes: {type: string, merge: text}
      minutes: {type: int, default: 0, merge: sum}
      inspector: string
      pressure_psi: number
      depth_cm: number
      location: string # "latitude,longitude"
      fax: string
      photos:
        type: list
        of: {url: string, caption: string}
      checks:
        type: array
        of: {label: string, reading: number, passed: bool}
