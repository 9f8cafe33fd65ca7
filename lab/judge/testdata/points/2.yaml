version: 2
steps:
  - convert: inspections.point
    to: {east: number, north: number}
    up: {east: 'double(point.split(",")[0])', north: 'double(point.split(",")[1])'}
    down: 'string(east) + "," + string(north)'
