// A tablet's launches at version 1.

import Foundation
import Shapeshift

actor SignIn {
    struct NoSignal: Error {}
    private var isSignedIn = false

    func succeed() { isSignedIn = true }

    func token() throws -> String {
        guard isSignedIn else { throw NoSignal() }
        return signed
    }
}

switch story {
case "download":
    let db = try await open("tablet", schemaV1, key: tabletKey)
    try await db.space(crew).inspections.create(Inspections(id: "pump-7", address: "5 High St, Leeds, LS1", status: "open", title: "Pump 7"))
    same(try await db.syncOnce(within: patience).done, true)
    try await db.close()

case "edit-offline": // It is killed once it has said that it has saved.
    let db = try await open("tablet", schemaV1, key: tabletKey)
    let (inspections, camera) = (db.space(crew).inspections, URL(fileURLWithPath: "camera.jpg"))
    try picture.write(to: camera)
    let photo = try await db.addFile(camera, mediaType: "image/jpeg")
    try FileManager.default.removeItem(at: camera)
    try await inspections.update(inspections.get("pump-7")!) {
        ($0.address, $0.status, $0.pressurePsi) = ("5 High St, Hull, LS1", "WIP", 100)
        $0.photos.append(InspectionsPhotos(caption: "Leak", file: photo))
    }
    FileHandle.standardOutput.write(Data("saved\n".utf8))
    try await Task.sleep(for: patience)

default:
    same(story, "failing-tokens")
    let signIn = SignIn()
    let db = try await open("tokens", schemaV1) { try await signIn.token() }
    try await db.space(crew).inspections.create(Inspections(title: "Valve"))
    let left = try await db.syncOnce(within: .seconds(1))
    same(left.done, false)
    same(left.edits, 1)
    await signIn.succeed()
    same(try await db.syncOnce(within: patience).done, true)
}
