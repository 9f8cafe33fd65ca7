about: a chain that is too long for its conflicts to be listed one by one (section 7.3)
migrations:
  - {version: 1, steps: [{create: c, fields: {address: string}}]}
  - {version: 2, steps: [{split: c.address, into: [street, city, postcode], separator: ", "}]}
given:
  - v1 creates: {address: "0 Elm, Dover, 0"}
  - ana goes offline
  - bo goes offline
  - cy goes offline
  - di goes offline
  - v2 writes: {city: Ely}
  - ana v1 writes: {address: "1 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 1"}
  - ana v1 writes: {address: "2 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 2"}
  - ana v1 writes: {address: "3 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 3"}
  - ana v1 writes: {address: "4 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 4"}
  - ana v1 writes: {address: "5 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 5"}
  - ana v1 writes: {address: "6 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 6"}
  - ana v1 writes: {address: "7 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 7"}
  - ana v1 writes: {address: "8 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 8"}
  - ana v1 writes: {address: "9 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 9"}
  - ana v1 writes: {address: "10 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 10"}
  - ana v1 writes: {address: "11 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 11"}
  - ana v1 writes: {address: "12 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 12"}
  - ana v1 writes: {address: "13 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 13"}
  - ana v1 writes: {address: "14 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 14"}
  - ana v1 writes: {address: "15 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 15"}
  - ana v1 writes: {address: "16 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 16"}
  - ana v1 writes: {address: "17 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 17"}
  - ana v1 writes: {address: "18 Elm, Dover, 0"}
  - bo v1 writes: {address: "0 Elm, Dover, 18"}
vectors:
  every write merges, and none is a conflict:
    - conflicts: []
    - v1 reads: {address: "18 Elm, Ely, 18"}
  a part that is changed again is lost only by the last to have changed it:
    - cy v1 writes: {address: "0 Elm, York, 0"}
    - conflicts: [v1 address over v2 city]
    - di v2 writes: {city: Hull}
    - conflicts: [v2 city over v1 address]
    - v1 reads: {address: "18 Elm, Hull, 18"}
  a write that makes the same change does not hide that the next one replaces it:
    - di v1 writes: {address: "0 Elm, Ely, 0"}
    - conflicts: []
    - di v1 writes: {address: "0 Elm, St Ives, 0"}
    - conflicts: [v1 address over v2 city]
    - v1 reads: {address: "18 Elm, St Ives, 18"}
  a write that has seen everything ends the chain:
    - v1 writes: {address: "1 Oak, Ely, 18"}
    - v1 keeps: [v1 address]
