# 2,000 devices follow one space. A third of them return within 15 s, each with 600 edits, while the others work.
extends: hot-crew.yaml
fleet: {devices: 2000, crew_size: 2000}
live: {rate: 440}
waves:
  - {devices: 667, edits: 600, over: 15s}
