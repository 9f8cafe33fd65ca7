import Foundation

/// A call has failed. The code is one with which the server would reject the edit, or else `bad_request`, `closed`, `not_listed`,
/// `upgrade_required`, `wrong_key`, `damaged`, `failed` or `internal`. After `internal` the database is closed, and can be opened again.
public struct ShapeshiftError: Error, Decodable, Hashable, Sendable {
    public let code: String
    public let message: String
}

/// It is called before each connection, and again before the token expires. If it throws, it is called again later.
public typealias TokenSource = @Sendable () async throws -> String

/// An app's version. `shapeshift gen` writes one.
public struct AppSchema: Sendable {
    let bundle: String

    public init(bundle: String) { self.bundle = bundle }
}

/// Names a file by its content. It is what a field of type `file` holds.
public struct FileRef: RawRepresentable, Codable, Hashable, Sendable {
    public let rawValue: String

    public init(rawValue: String) { self.rawValue = rawValue }
}

/// Returns an id for a new record or item. It starts with the time only so that, sorted, ids are roughly in order of creation.
public func newID() -> String {
    let time = String(max(0, Int64(Date().timeIntervalSince1970 * 1000)), radix: 36)
    return String(repeating: "0", count: max(0, 9 - time.count)) + time + (0..<14).map { _ in String(Int.random(in: 0..<36), radix: 36) }.joined()
}

/// In every state a device can read and edit.
public enum SyncState: String, Decodable, Sendable {
    case offline, connecting, online, held
    case needsAuth = "needs_auth"
    case upgradeRequired = "upgrade_required"
    case differentCluster = "different_cluster"
}

public struct SyncStatus: Decodable, Hashable, Sendable {
    public let state: SyncState
    /// This launch has had to drop something from the device's file, perhaps an unsent edit. Tell the user.
    public let damage: String?
    public let pending: Int
    public let error: String?
}

/// What remains after `syncOnce`.
public struct Left: Decodable, Hashable, Sendable {
    public let done: Bool
    public let edits: Int
    public let files: Int
    public let state: SyncState
    public let reason: String?
    /// That of `SyncStatus`.
    public let damage: String?
}

/// The server's decision on an edit. One that is rejected has had no effect at all.
public enum Verdict: Decodable, Hashable, Sendable {
    case applied
    case rejected(code: String, reason: String)

    public init(from decoder: Decoder) throws {
        let verdict = try FieldReader(decoder)
        let code = try verdict.get("code", or: "")
        self = code == "" ? .applied : .rejected(code: code, reason: try verdict.get("reason", or: ""))
    }
}

/// An edit that the device keeps. Its ops are in the words of the version that wrote it, which may be older than the app.
public struct KeptEdit: Decodable, Hashable, Sendable {
    public let key: String
    public let space: String
    public let version: Int
    public let ops: [JSON]?
    public let verdict: Verdict?
    /// An admin has applied it since it was rejected.
    public let reapplied: Bool?
}

public struct Upload: Decodable, Hashable, Sendable {
    public let space: String
    public let ref: FileRef
    public let refusal: String?
}

/// Two edits have collided, and this device made one of them. docs/reference/sdk.md explains the fields.
public struct Conflict: Decodable, Hashable, Sendable {
    public enum Side: Sendable { case won, lost }

    public struct Write: Decodable, Hashable, Sendable {
        public let version: Int
        public let subject: String?
        public let deviceTime: String?
        public let field: String
        public let value: JSON
        /// What the contested fields would read if this side were kept.
        public let set: JSON
        public let omitted: Bool?
    }

    public let key: String
    public let space: String
    /// `overwrite` or `delete`.
    public let kind: String
    public let collection: String
    public let id: String
    public let record: String?
    public let fields: [String]?
    public let lost: Write
    public let won: Write
    public let current: JSON?
    public let work: [JSON]?
    public let rejected: Bool?
    public let settled: Bool?
}
