import Foundation
import Shapeshift

let arguments = ProcessInfo.processInfo.arguments
let token = arguments.count > 2 ? arguments[2] : ""

let db = try await Database.open(
    URL(fileURLWithPath: "jobs.db"), schema: schemaV1, urls: [arguments[1]], spaces: ["north:crew"]
) { token } // A real app asks its sign-in service.
let jobs = db.space("north:crew").jobs
try await jobs.create(Jobs(title: "Check the pump")) // It returns once the edit is on disk.

// An AsyncSequence, which gives the list again whenever it changes.
let open = jobs.watch(.all.filter(Jobs.status == .open).order(by: Jobs.title).limit(50))
let shown = try await open.first { !$0.isEmpty }![0]

let photo = try await db.addFile(Data("a leak".utf8), mediaType: "image/jpeg")
let saved = try await jobs.update(shown) {
    $0.status = .done
    $0.photos.append(JobsPhotos(file: photo))
}
switch try await saved.edit.verdict() {
case .applied: print("\(shown.value.title): \(saved.next.value.status)")
case .rejected(_, let reason): print(reason)
}

print("Synced, with the photo: \(try await db.syncOnce(within: .seconds(25)).done)")
try await db.close()
