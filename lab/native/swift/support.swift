// What the apps of stories.test.ts share. Their arguments are a story, a node's URL and a token.

import Foundation
import Shapeshift

let crew = "north:crew"
let patience = Duration.seconds(120)
let story = ProcessInfo.processInfo.arguments[1]
let signed = ProcessInfo.processInfo.arguments[3]
let picture = Data((0..<300_000).map { UInt8($0 * 31 % 251) })
let tabletKey = Data(repeating: 7, count: 32)

func open(_ name: String, _ schema: AppSchema, user: String = "", key: Data? = nil, token: @escaping TokenSource = { signed }) async throws -> Database {
    let url = ProcessInfo.processInfo.arguments[2]
    return try await .open(URL(fileURLWithPath: "\(name).db"), schema: schema, urls: [url], spaces: [crew], user: user, key: key, offline: true, token: token)
}

func same<T: Equatable>(_ got: T, _ wanted: T, line: Int = #line) {
    guard got != wanted else { return }
    FileHandle.standardError.write(Data("line \(line) got \(got), and not \(wanted)\n".utf8))
    exit(1)
}

func refusal(isolation: isolated (any Actor)? = #isolation, _ call: () async throws -> any Sendable) async throws -> String {
    do {
        return "it gave \(try await call())"
    } catch let error as ShapeshiftError {
        return error.code
    }
}

extension Updates {
    var now: Element { get async throws { try await makeAsyncIterator().next()! } }
}
