about: the worked table
migrations: [examples/fernhollow/migrations]
record: inspections/i1
given:
  - v1 creates: {title: Valve 4}
vectors:
  a v1 address is split for v5:
    - v1 writes: {address: "Flat 2, 5 High St, Leeds, LS1"}
    - v1 reads: {address: "Flat 2, 5 High St, Leeds, LS1"}
    - v5 reads: {site: {street: "Flat 2, 5 High St", city: Leeds, postcode: LS1}}
  a v5 city goes back into the address:
    - v1 writes: {address: "Flat 2, 5 High St, Leeds, LS1"}
    - v5 writes: {site.city: York}
    - v1 reads: {address: "Flat 2, 5 High St, York, LS1"}
    - v5 reads: {site: {street: "Flat 2, 5 High St", city: York, postcode: LS1}}
  free text that is no status stays as written:
    - v1 writes: {status: ask Sam}
    - v1 reads: {status: ask Sam}
    - v5 reads: {status: other}
    - v5 flags: {status: [v1 status: ask Sam]}
  v1 replaces the first inspector only:
    - v5 writes: {inspectors: [Ana, Bo]}
    - v1 writes: {inspector: Cy}
    - v1 reads: {inspector: Cy}
    - v5 reads: {inspectors: [Cy, Bo]}
  a latitude written under the bad v6 is right once amended:
    - publish: examples/fernhollow/incident/006-bad.yaml
    - v1 writes: {location: "53.5,-1.25"}
    - v6 writes: {lat: 54.25}
    - v1 reads: {location: "53.5,54.25"}
    - v5 reads: {location: "53.5,54.25"}
    - amend: examples/fernhollow/incident/006-amended.yaml
    - v1 reads: {location: "54.25,-1.25"}
    - v5 reads: {location: "54.25,-1.25"}
---
about: five versions at once
migrations: [examples/fernhollow/migrations]
record: inspections/i1
given:
  - v1 creates:
      title: Valve 4
      address: 5 High St, Leeds, LS1
      status: WIP
      notes: Seal worn
      inspector: Ana
      pressure_psi: 2
      depth_cm: 150
      location: 53.5,-1.25
      fax: "0113 496"
      photos: [{id: p1, url: a.jpg, caption: Before}]
vectors:
  v1 shows what it wrote:
    - v1 shows:
        {id: i1, title: Valve 4, address: "5 High St, Leeds, LS1", status: WIP, notes: Seal worn,
         inspector: Ana, pressure_psi: 2, depth_cm: 150, location: "53.5,-1.25", fax: "0113 496",
         photos: [{id: p1, url: a.jpg, caption: Before}]}
  v2 shows the parts and a priority:
    - v2 shows:
        {id: i1, title: Valve 4, street: 5 High St, city: Leeds, postcode: LS1, priority: 3,
         status: WIP, notes: Seal worn, inspector: Ana, pressure_psi: 2, depth_cm: 150,
         location: "53.5,-1.25", fax: "0113 496", photos: [{id: p1, url: a.jpg, caption: Before}]}
  v3 shows an enum and no fax:
    - v3 shows:
        {id: i1, title: Valve 4, street: 5 High St, city: Leeds, postcode: LS1, priority: 3,
         status: in_progress, notes: Seal worn, inspector: Ana, pressure_psi: 2, depth_cm: 150,
         location: "53.5,-1.25", photos: [{id: p1, url: a.jpg, caption: Before}]}
  v4 shows photos on their own:
    - v4 shows:
        {id: i1, title: Valve 4, street: 5 High St, city: Leeds, postcode: LS1, priority: 3,
         status: in_progress, notes: Seal worn, inspector: Ana, pressure_psi: 2, depth_cm: 150,
         location: "53.5,-1.25"}
    - v4 shows photos/p1: {id: p1, inspection_id: i1, url: a.jpg, caption: Before, taken_at: null}
  v5 shows a site, inspectors and kilopascals:
    - v5 shows:
        {id: i1, title: Valve 4, site: {street: 5 High St, city: Leeds, postcode: LS1}, priority: 3,
         status: in_progress, notes: Seal worn, inspectors: [Ana], pressure_kpa: 13.789514,
         depth_cm: 150, location: "53.5,-1.25"}
  kilopascals go back to psi:
    - v5 writes: {pressure_kpa: 27.579028}
    - v1 reads: {pressure_psi: 4}
    - v4 reads: {pressure_psi: 4}
  v5 reads its own pressure, with no round trip:
    - v5 writes: {pressure_kpa: 0.1}
    - v1 writes: {notes: Checked}
    - v5 reads: {pressure_kpa: 0.1}
  the fax outlives writes by versions that cannot see it:
    - v5 writes: {title: Valve 5, notes: null, site: null}
    - v2 reads: {fax: "0113 496", title: Valve 5, notes: null, street: null}
  the priority outlives a v1 create of the same id:
    - v2 writes: {priority: 1}
    - v1 creates: {title: Valve 4 again}
    - v5 reads: {priority: 1, title: Valve 4 again}
  escalated is in progress to everybody else:
    - v5 writes: {status: escalated}
    - v4 reads: {status: in_progress}
    - v1 reads: {status: in progress}
    - v5 reads: {status: escalated}
  escalated outlives an old app's edit to something else:
    - v5 writes: {status: escalated}
    - v3 writes: {notes: Called in}
    - v5 reads: {status: escalated}
  an old app that sets the status ends the escalation:
    - v5 writes: {status: escalated}
    - v1 writes: {status: started}
    - v5 reads: {status: in_progress}
  a spelling outlives edits by newer versions:
    - v5 writes: {notes: Replaced}
    - v1 reads: {status: WIP}
  a v2 postcode and a v5 street blend:
    - v2 writes: {postcode: LS2}
    - v5 writes: {site: {street: 7 High St}}
    - v1 reads: {address: "7 High St, Leeds, LS2"}
  a whole address supersedes a concurrent postcode:
    - ana goes offline
    - bo v2 writes: {postcode: LS2}
    - ana v1 writes: {address: "1 Mill Ln, York, YO1"}
    - conflicts: [v1 address over v2 postcode]
    - v2 reads: {street: 1 Mill Ln, city: York, postcode: YO1}
  a v4 photo joins the v1 list:
    - v4 creates photos/p2: {inspection_id: i1, url: b.jpg, taken_at: "2027-01-01T09:00:00Z"}
    - v1 reads: {photos: [{id: p1, url: a.jpg, caption: Before}, {id: p2, url: b.jpg, caption: null}]}
  a v1 caption keeps the time that it cannot see:
    - v4 writes photos/p1: {taken_at: "2027-01-01T09:00:00Z"}
    - v1 writes inspections.photos/p1: {caption: After}
    - v5 reads photos/p1: {caption: After, taken_at: "2027-01-01T09:00:00Z"}
  deleting an inspection hides its photos at v5:
    - v1 deletes
    - v5 lists photos: []
    - v5 restores
    - v5 lists photos: [p1]
  a whole address drops the parts written before it:
    - v2 writes: {city: York}
    - v5 writes: {site: {city: Hull, street: 1 Quay}}
    - v1 writes: {address: "2 Quay, Hull, HU1"}
    - v3 writes: {city: Goole}
    - v4 writes: {city: Selby}
    - v1 keeps:
        [v1 depth_cm, v1 fax, v1 inspector, v1 location, v1 notes, v1 pressure_psi, v1 status,
         v1 title, v1 address, v4 city]
---
about: the incident
migrations: [examples/fernhollow/migrations, examples/fernhollow/incident/006-bad.yaml]
record: inspections/i1
given:
  - v1 creates: {title: Valve 4, depth_cm: 150, location: "53.5,-1.25"}
vectors:
  the bad lens shows wrong values and destroys nothing:
    - v6 reads: {depth_m: 15, lat: -1.25, lon: 53.5}
    - v5 reads: {depth_cm: 150, location: "53.5,-1.25"}
  an amendment repairs what v6 reads:
    - amend: examples/fernhollow/incident/006-amended.yaml
    - v6 reads: {depth_m: 1.5, lat: 53.5, lon: -1.25}
  an amendment repairs what v6 wrote:
    - v6 writes: {depth_m: 2}
    - v1 reads: {depth_cm: 20}
    - amend: examples/fernhollow/incident/006-amended.yaml
    - v1 reads: {depth_cm: 200}
    - v6 reads: {depth_m: 2}
  both coordinates written under v6 are repaired:
    - v6 writes: {lat: 51.5, lon: -0.125}
    - v3 reads: {location: "-0.125,51.5"}
    - amend: examples/fernhollow/incident/006-amended.yaml
    - v3 reads: {location: "51.5,-0.125"}
  a later v1 write is not touched by the amendment:
    - v6 writes: {depth_m: 2}
    - v1 writes: {depth_cm: 175}
    - amend: examples/fernhollow/incident/006-amended.yaml
    - v1 reads: {depth_cm: 175}
    - v6 reads: {depth_m: 1.75}
  a late backlog from the withdrawn version still applies:
    - amend: examples/fernhollow/incident/006-amended.yaml
    - roll back: 6
    - v6 writes: {depth_m: 3, notes: From the tunnel}
    - v5 reads: {depth_cm: 300, notes: From the tunnel}
  v7 reads what v6 wrote, across the fork:
    - v6 writes: {depth_m: 2, risk: 4}
    - amend: examples/fernhollow/incident/006-amended.yaml
    - roll back: 6
    - publish: examples/fernhollow/incident/007-second-try.yaml
    - v7 reads: {depth_mm: 2000, risk: 4, location: "53.5,-1.25"}
  v6 reads what v7 writes, across the fork:
    - amend: examples/fernhollow/incident/006-amended.yaml
    - roll back: 6
    - publish: examples/fernhollow/incident/007-second-try.yaml
    - v7 writes: {depth_mm: 500, risk: 2, location: "50,1"}
    - v6 reads: {depth_m: 0.5, risk: 2, lat: 50, lon: 1}
    - v1 reads: {depth_cm: 50}
  an amendment after v7 repairs v7 too:
    - v6 writes: {depth_m: 2}
    - roll back: 6
    - publish: examples/fernhollow/incident/007-second-try.yaml
    - v7 reads: {depth_mm: 200}
    - amend: examples/fernhollow/incident/006-amended.yaml
    - v7 reads: {depth_mm: 2000}
  a location that is no pair is offered as written:
    - v1 writes: {location: unknown}
    - v6 reads: {lat: null, lon: null, title: Valve 4}
    - v6 flags: {lat: [v1 location: unknown], lon: [v1 location: unknown]}
    - v5 reads: {location: unknown}
  half a pair is offered as written:
    - v1 writes: {location: null}
    - v6 writes: {lat: 54.25}
    - v1 reads: {location: null}
    - v1 flags: {location: [{v1 location: null}, {v6 lat: 54.25}]}
    - v6 writes: {lon: 54.25}
    - v1 reads: {location: "54.25,54.25"}
    - v1 flags: {}
