about: A whole is merged by the parts that the record has, even if one of them holds the separator.
record: c/r
migrations:
  - version: 1
    steps:
      - {create: c, fields: {address: string, pipe: string}}
  - version: 2
    steps:
      - {split: c.address, into: [street, city, postcode], separator: ", "}
      - {split: c.pipe, into: [maker, model], pattern: '(?P<maker>[^/]*)/(?P<model>.*)', format: "{maker}/{model}"}
given:
  - v2 creates: {street: "Flat 2, 5 High St", city: Leeds, postcode: LS1, maker: A/S Dahl, model: K2}
  - ana goes offline
vectors:
  an old app changes the part that holds the separator:
    - v2 updates: {city: York}
    - ana v1 updates: {address: "Flat 3, 5 High St, Leeds, LS1"}
    - conflicts: []
    - v1 reads: {address: "Flat 3, 5 High St, York, LS1"}
    - v2 reads: {street: "Flat 3, 5 High St", city: York, postcode: LS1}
  an old app changes another part:
    - v2 updates: {city: York}
    - ana v1 updates: {address: "Flat 2, 5 High St, Leeds, LS2"}
    - conflicts: []
    - v2 reads: {street: "Flat 2, 5 High St", city: York, postcode: LS2}
  the separator has since gone from the part:
    - v2 updates: {street: 5 High St}
    - ana v1 updates: {address: "Flat 2, 5 High St, Leeds, LS2"}
    - conflicts: []
    - v2 reads: {street: 5 High St, city: Leeds, postcode: LS2}
  two changes to that part are a conflict, and the winner is whole:
    - v2 updates: {street: "Flat 2, 7 High St"}
    - ana v1 updates: {address: "Flat 3, 5 High St, Leeds, LS1"}
    - conflicts: [v1 address over v2 street]
    - v2 reads: {street: "Flat 3, 5 High St", city: Leeds, postcode: LS1}
  a part holds a literal of a pattern:
    - v2 updates: {model: K3}
    - ana v1 updates: {pipe: B/S Dahl/K2}
    - conflicts: []
    - v2 reads: {maker: B/S Dahl, model: K3}
  the old app's write arrives first:
    - bo goes offline
    - ana v1 updates: {address: "Flat 3, 5 High St, Leeds, LS1"}
    - v2 reads: {street: "Flat 3, 5 High St", city: Leeds, postcode: LS1}
    - bo v2 updates: {city: York}
    - conflicts: []
    - v1 reads: {address: "Flat 3, 5 High St, York, LS1"}
  its change stands while two others fight over another part:
    - bo goes offline
    - cy goes offline
    - ana v1 updates: {address: "Flat 3, 5 High St, Leeds, LS1"}
    - bo v2 updates: {postcode: LS2}
    - cy v2 updates: {postcode: LS3}
    - conflicts: [v2 postcode over v2 postcode]
  to keep the old app's side changes only the part that was fought over:
    - v1 updates: {address: "Flat 3, 5 High St, Hull, LS1"}
    - ana v2 updates: {city: York}
    - conflicts: [v2 city over v1 address]
    - v1 compares: [{lost: {address: "Flat 3, 5 High St, Hull, LS1"}, won: {address: "Flat 3, 5 High St, York, LS1"}}]
    - v2 compares: [{lost: {city: Hull}, won: {city: York}}]
  so does keeping the new app's:
    - v2 updates: {city: York}
    - ana v1 updates: {address: "Flat 3, 5 High St, Hull, LS1"}
    - conflicts: [v1 address over v2 city]
    - v1 compares: [{lost: {address: "Flat 3, 5 High St, York, LS1"}, won: {address: "Flat 3, 5 High St, Hull, LS1"}}]
    - v2 compares: [{lost: {city: York}, won: {city: Hull}}]
  an old app changes every part:
    - v1 updates: {address: "Flat 9, 1 Elm Rd, Hull, HU1"}
    - v2 reads: {street: "Flat 9, 1 Elm Rd", city: Hull, postcode: HU1}
  it changes two parts, and a new app the third:
    - v2 updates: {postcode: LS2}
    - ana v1 updates: {address: "Flat 3, 5 High St, York, LS1"}
    - conflicts: []
    - v2 reads: {street: "Flat 3, 5 High St", city: York, postcode: LS2}
  a backlog keeps one cell:
    - ana starts a backlog
    - ana v1 updates: {address: "Flat 3, 5 High St, Leeds, LS1"}
    - ana v1 updates: {address: "Flat 3, 5 High St, York, LS1"}
    - ana v1 updates: {address: "Flat 4, 5 High St, York, YO1"}
    - v2 reads: {street: "Flat 4, 5 High St", city: York, postcode: YO1}
    - v1 keeps: [v2 maker, v2 model, v1 whole field]
  the write is on top of an edit to another field:
    - ana starts a backlog
    - ana v1 updates: {pipe: B/S Dahl/K2}
    - ana v1 updates: {address: "Flat 3, 5 High St, Leeds, LS1"}
    - v2 reads: {street: "Flat 3, 5 High St", city: Leeds, postcode: LS1, maker: B/S Dahl, model: K2}
  once the separator has gone from the part, the lens cuts as usual:
    - v1 updates: {address: "1 Elm Rd, Hull, HU1"}
    - v1 updates: {address: "1 Elm Rd, Hull, HU1, UK"}
    - v2 reads: {street: 1 Elm Rd, city: Hull, postcode: "HU1, UK"}
    - v2 updates: {street: 2 Elm Rd}
    - v1 updates: {address: "3 Elm Rd, Hull, HU1"}
    - v1 keeps: [v2 maker, v2 model, v1 address]
---
about: So is one that a merge has made.
record: c/r
migrations:
  - version: 1
    steps:
      - {create: c, fields: {first: string, last: string}}
  - version: 2
    steps:
      - {merge: c, from: [first, last], into: name, separator: " ", rest: first}
vectors:
  a surname has two words:
    - v1 creates: {first: Ada, last: van Dyke}
    - ana goes offline
    - v1 updates: {first: Ida}
    - ana v2 updates: {name: Ada van Dijk}
    - conflicts: []
    - v1 reads: {first: Ida, last: van Dijk}
  the new app corrects it, and nobody else has written:
    - v1 creates: {first: Ada, last: van Dyke}
    - v2 updates: {name: Ada van Dijk}
    - v1 reads: {first: Ada, last: van Dijk}
---
about: A whole that merges as text keeps the record's parts too.
record: c/r
migrations:
  - version: 1
    steps:
      - {create: c, fields: {first: string, last: string, age: int}}
  - version: 2
    steps:
      - {merge: c, from: [first, last], into: name, separator: " ", rest: first}
      - {alter: c.name, merge: text}
given:
  - v1 creates: {first: Ada, last: van Dyke}
vectors:
  on top of another edit:
    - ana starts a backlog
    - ana v2 updates: {age: 40}
    - ana v2 updates: {name: Ada van Dijk}
    - v1 reads: {first: Ada, last: van Dijk}
  in a race:
    - ana goes offline
    - v2 updates: {name: Ida van Dyke}
    - ana v2 updates: {name: Ada van Dijk}
    - conflicts: []
    - v1 reads: {first: Ida, last: van Dijk}
---
about: A part that was only shortened, and is then replaced unseen, is a conflict.
record: c/r
migrations:
  - {version: 1, steps: [{create: c, fields: {first: string, last: string}}]}
  - {version: 2, steps: [{merge: c, from: [first, last], into: name, separator: " "}]}
vectors:
  although the base can be cut so that it seems unchanged:
    - v1 creates: {first: Ada, last: van Dyke}
    - ana goes offline
    - v1 updates: {first: Ida}
    - v1 updates: {last: Dyke}
    - ana v2 updates: {name: Eva Lee}
    - conflicts: [v2 name over v1 first, v2 name over v1 last]
---
about: Parts that the pattern would not match outlast a write of the whole.
record: c/r
migrations:
  - {version: 1, steps: [{create: c, fields: {tag: string}}]}
  - {version: 2, steps: [{split: c.tag, into: [plant, serial], pattern: '(?P<plant>[A-Z]+)-(?P<serial>[0-9]+)'}]}
given:
  - v2 creates: {plant: K2, serial: "17"}
vectors:
  an old app corrects the other part:
    - v1 updates: {tag: K2-18}
    - v2 reads: {plant: K2, serial: "18"}
    - v1 updates: {tag: K2-19}
    - v2 reads: {plant: K2, serial: "19"}
    - v1 keeps: [v2 plant, v1 serial]
  a late write to that part keeps the correction:
    - ana goes offline
    - v1 updates: {tag: K2-18}
    - ana v2 updates: {plant: K3}
    - conflicts: []
    - v1 reads: {tag: K3-18}
  a whole that matches is cut by the pattern:
    - v1 updates: {tag: K-18}
    - v2 reads: {plant: K, serial: "18"}
    - v1 keeps: [v1 tag]
  one that does not leaves the part that it has not changed:
    - v2 updates: {plant: K}
    - v1 updates: {tag: K-none}
    - v2 reads: {plant: K, serial: none}
  an empty whole has no parts to keep:
    - v1 updates: {tag: ""}
    - v1 reads: {tag: ""}
    - v2 reads: {plant: null, serial: ""}
  a whole may hold any character:
    - v1 updates: {tag: "K2-1😀\n"}
    - v2 reads: {plant: K2, serial: "1😀\n"}
    - v1 keeps: [v2 plant, v1 serial]
  two old apps race:
    - ana goes offline
    - v1 updates: {tag: K2-18}
    - ana v1 updates: {tag: K3-17}
    - v2 reads: {plant: K3, serial: "18"}
---
about: A whole that is untranslated stays so when it is cut again.
record: c/r
migrations:
  - {version: 1, steps: [{create: c, fields: {count: string, unit: string}}]}
  - {version: 2, steps: [{merge: c, from: [count, unit], into: rate, separator: " "}]}
  - {version: 3, steps: [{convert: c.rate, to: {interval: int}, up: 60 / int(rate), down: string(60 / interval)}]}
vectors:
  in a race with a write to a part:
    - v1 creates: {count: "3"}
    - ana goes offline
    - v1 updates: {count: "4"}
    - ana v3 updates: {interval: 0}
    - conflicts: [v3 interval over v1 count]
    - v3 reads: {interval: 0}
    - v1 flags: {count: [v3 interval: 0], unit: [v3 interval: 0]}
---
about: Parts that hold the separator stay as they are when others are empty, or pieces come and go.
record: c/r
migrations:
  - {version: 1, steps: [{create: c, fields: {address: string}}]}
  - {version: 2, steps: [{split: c.address, into: [street, city, postcode], separator: ", "}]}
given:
  - v2 creates: {street: "Flat 2, 5 High St", city: York}
vectors:
  an old app corrects the street:
    - v1 updates: {address: "Flat 3, 5 High St, York"}
    - v2 reads: {street: "Flat 3, 5 High St", city: York, postcode: null}
  it adds a postcode, and takes that away:
    - v1 updates: {address: "Flat 2, 5 High St, York, YO1"}
    - v2 reads: {street: "Flat 2, 5 High St", city: York, postcode: YO1}
    - v1 updates: {address: "Flat 2, 5 High St, York"}
    - v2 reads: {street: "Flat 2, 5 High St", city: York, postcode: null}
  it adds a piece to the street:
    - v1 updates: {address: "Block A, Flat 2, 5 High St, York"}
    - v2 reads: {street: "Block A, Flat 2, 5 High St", city: York, postcode: null}
  it takes a piece from the street, and adds a postcode:
    - v1 updates: {address: "5 High St, York, YO1"}
    - v2 reads: {street: 5 High St, city: York, postcode: YO1}
---
about: Whoever changed one part of a whole gets the whole back, if all of it was replaced.
record: c/r
migrations:
  - {version: 1, steps: [{create: c, fields: {location: string}}]}
  - version: 2
    steps:
      - convert: c
        from: [location]
        to: {lat: number, lng: number}
        up: {lat: 'double(location.split(",")[0])', lng: 'double(location.split(",")[1])'}
        down: {location: 'string(lat) + "," + string(lng)'}
given:
  - v1 creates: {location: "53.1,-1.5"}
  - bo goes offline
vectors:
  by a text that the lens cannot cut:
    - ana v1 updates: {location: "53.2,-1.5"}
    - bo v1 updates: {location: by the gate}
    - ana keeps the lost side
    - v1 reads: {location: "53.2,-1.5"}
  by nothing:
    - ana v1 updates: {location: "53.2,-1.5"}
    - bo v1 updates: {location: null}
    - ana keeps the lost side
    - v1 reads: {location: "53.2,-1.5"}
  so does the writer of a part that is nothing without the others:
    - ana v2 updates: {lat: 53.2}
    - bo v1 updates: {location: by the gate}
    - ana keeps the lost side
    - v1 reads: {location: "53.2,-1.5"}
---
about: A lost whole comes back with the parts that it had.
record: c/r
migrations:
  - {version: 1, steps: [{create: c, fields: {address: string}}]}
  - {version: 2, steps: [{split: c.address, into: [street, city, postcode], separator: ", "}]}
vectors:
  although one of them holds the separator:
    - v2 creates: {street: "Flat 2, 5 High St", city: York, postcode: YO1}
    - bo goes offline
    - ana v1 updates: {address: "Flat 2, 5 High St, York, YO2"}
    - bo v1 updates: {address: null}
    - ana keeps the lost side
    - v2 reads: {street: "Flat 2, 5 High St", city: York, postcode: YO2}
---
about: A whole copy shifts the items of a wrapped array back.
record: c/r
migrations:
  - {version: 1, steps: [{create: c, fields: {lead: string}}]}
  - {version: 2, steps: [{wrap: c.lead, into: crew}]}
vectors:
  the colleague whose item goes is told:
    - v2 creates: {crew: [Ana]}
    - bo v2 updates: {crew: [Bo, Ana]}
    - ana v2 copies: {crew: [Ana, Cy]}
    - v2 compares: [{lost: {crew: [Bo, Ana]}, won: {crew: [Ana, Cy]}}]
---
about: A part stays empty while the pieces around it shift.
record: c/r
migrations:
  - {version: 1, steps: [{create: c, fields: {w: string}}]}
  - {version: 2, steps: [{split: c.w, into: [a, b, c], separator: " "}]}
vectors:
  whoever cleared it is told again when it is filled:
    - v1 creates: {w: p q r}
    - bo goes offline
    - cy goes offline
    - ana v2 updates: {c: null}
    - bo v1 updates: {w: q r}
    - cy v2 updates: {c: s}
    - conflicts: [v2 c over v2 c, v2 c over v1 w]
---
about: A lost whole has a part whose words merge, and another that is split again.
record: c/r
migrations:
  - {version: 1, steps: [{create: c, fields: {address: string}}]}
  - {version: 2, steps: [{split: c.address, into: [street, city, postcode], separator: ", ", rest: street}]}
  - {version: 3, steps: [{alter: c.street, merge: text}]}
  - {version: 4, steps: [{split: c.postcode, into: [district, sector], pattern: '^(?P<district>[a-z]+)-(?P<sector>[0-9]+)$'}]}
vectors:
  to keep it brings back the part between them:
    - v4 creates: {street: 48878 ls-1 Zoë 23868, city: done, district: "-1.25, 54052, 38228, Zoë", sector: "72474"}
    - bo goes offline
    - cy goes offline
    - ana v1 updates: {address: "16188, 53.5, 85435, 72254"}
    - cy v4 updates: {district: " wip , 24756, 18881"}
    - ana keeps the winner
    - bo v1 updates: {address: New 53.5 67707 62137}
    - ana keeps the lost side
    - v2 reads: {city: "85435"}
