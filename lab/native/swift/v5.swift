// The tablet reopens at version 5, after the office has changed the same record.

import Foundation
import Shapeshift

let office = try await open("office", schemaV5)
let theirs = office.space(crew).inspections
try await office.syncOnce(within: patience)
try await theirs.update(theirs.get("pump-7")!) { ($0.site.postcode, $0.priority) = ("HU1", 1) }
same(try await office.syncOnce(within: patience).done, true)

same(try await refusal { try await open("tablet", schemaV5, key: Data(count: 32)) }, "wrong_key")
let db = try await open("tablet", schemaV5, key: tabletKey)
let hers = db.space(crew).inspections
same(try await db.pending.now.map(\.version), [1])
same(try await hers.get("pump-7")!.value.site, InspectionsSite(city: "Hull", postcode: "LS1", street: "5 High St"))
same(try await db.space(crew).readFile(db.space(crew).photos.find()[0].value.file!), picture)
same(try await db.syncOnce(within: patience).done, true)
same(try await db.conflicts.now, [])
same(try await db.rejected.now, [])
try await office.syncOnce(within: patience)

let merged = try await theirs.get("pump-7")!.value
same(try await hers.get("pump-7")!.value, merged)
same(merged.site, InspectionsSite(city: "Hull", postcode: "HU1", street: "5 High St"))
same(merged.status, .inProgress)
same([Double(merged.priority), merged.pressureKpa!.rounded()], [1, 689])
let photos = try await office.space(crew).photos.find(.all.parent("pump-7")).map(\.value)
same(photos.map(\.caption), ["Leak"])
let copy = URL(fileURLWithPath: "downloaded.jpg")
try await office.space(crew).copyFile(photos[0].file!, to: copy)
same(try Data(contentsOf: copy), picture)
