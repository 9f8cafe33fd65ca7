import Foundation

/// A device's database. Any task may use it, and no call blocks its caller's thread.
/// A write returns once it is on disk. If its task is cancelled meanwhile, the write may still be made.
public struct Database: Sendable {
    let port: Port

    /// Opens a device's file, or creates it. An app upgrades simply by opening the same file with a newer schema.
    /// - Parameters:
    ///   - spaces: These are followed, as are all that were followed before and not left.
    ///   - user: Who is using a shared device. Other users' edits wait for them, unseen.
    ///   - key: 32 random bytes, kept in the keychain, with which to encrypt the file.
    ///   - offline: Puts off connecting until `connect` or `syncOnce`.
    public static func open(
        _ file: URL, schema: AppSchema, urls: [String], spaces: [String],
        user: String = "", key: Data? = nil, offline: Bool = false, token: TokenSource? = nil
    ) async throws -> Database {
        let db = Database(port: Port())
        let config: Object = [
            "level": Port.level, "path": file.path, "bundle": schema.bundle, "urls": urls, "spaces": spaces,
            "user": user, "key": key, "offline": offline, "source": token.map(db.port.add),
        ]
        do {
            try await db.port.tell("open", ["config": config])
            return db
        } catch {
            try? await db.close()
            throw error
        }
    }

    public func space(_ name: String) -> Space { Space(port: port, name: name) }

    public var status: Updates<SyncStatus> { port.watch("status") }
    /// The user's edits that have no verdict, oldest first.
    public var pending: Updates<[KeptEdit]> { port.watch("pending") }
    /// They are kept until `retry` or `dismiss`.
    public var rejected: Updates<[KeptEdit]> { port.watch("rejected") }
    /// The edits that `setAside` or a restore of the cluster has taken out of line. They are kept until `resend` or `dismiss`.
    public var aside: Updates<[KeptEdit]> { port.watch("aside") }
    public var conflicts: Updates<[Conflict]> { port.watch("conflicts") }
    /// The user's files that the server still lacks.
    public var uploads: Updates<[Upload]> { port.watch("uploads") }

    /// Makes a rejected edit again. One whose code is `writer_forgotten` may have been applied already, so ask its user first.
    @discardableResult
    public func retry(_ edit: KeptEdit) async throws -> Edit { try await port.write("retry", ["key": edit.key]) }

    public func dismiss(_ edit: KeptEdit) async throws { try await port.tell("dismiss", ["key": edit.key]) }

    public func resend(_ edit: KeptEdit) async throws { try await port.tell("resend", ["key": edit.key]) }

    /// Lets the queue go on past a pending edit whose version is not published.
    public func setAside(_ edit: KeptEdit) async throws { try await port.tell("setAside", ["key": edit.key]) }

    /// Settles a conflict for everybody. It fails as `not_listed` if the conflict has changed since it was listed.
    @discardableResult
    public func keep(_ conflict: Conflict, _ side: Conflict.Side) async throws -> Edit {
        try await port.write("keep", ["key": conflict.key, "lost": side == .lost])
    }

    /// Hides a conflict on this device alone.
    public func dismiss(_ conflict: Conflict) async throws { try await port.tell("dismissConflict", ["key": conflict.key]) }

    /// Copies a file into the database, and returns what to put in a field. It is uploaded once an edit has named it.
    public func addFile(_ file: URL, mediaType: String = "") async throws -> FileRef {
        try await port.call("addFile", ["path": file.path, "mediaType": mediaType])
    }

    public func addFile(_ bytes: Data, mediaType: String = "") async throws -> FileRef {
        try await port.call("addFile", ["bytes": bytes, "mediaType": mediaType])
    }

    /// Deletes the device's copy of a file, and gives up its upload.
    public func discardFile(_ ref: FileRef) async throws { try await port.tell("discardFile", ["ref": ref]) }

    public func follow(_ space: String) async throws { try await port.tell("follow", ["space": space]) }

    public func leave(_ space: String) async throws { try await port.tell("leave", ["space": space]) }

    public func connect() async throws { try await port.tell("connect") }

    public func disconnect() async throws { try await port.tell("disconnect") }

    /// Waits until every edit so far has its verdict, and the device has caught up. It does not connect, or wait for files.
    public func sync() async throws { try await port.tell("sync") }

    /// For a background task: connects if need be, syncs edits and files, and disconnects again. To run out of time is no error.
    @discardableResult
    public func syncOnce(within limit: Duration) async throws -> Left {
        try await port.call("syncOnce", ["millis": Int64(min(limit, .seconds(86_400)) / .milliseconds(1))])
    }

    /// Hands the device to a user. Watches go on, with what that user may see.
    public func setUser(_ user: String, token: @escaping TokenSource) async throws {
        try await port.tell("setUser", ["user": user, "source": port.add(token)])
    }

    /// Hides the user's spaces and work, and with `remove` deletes the spaces. Unsent work is always kept, and this returns how much there is.
    @discardableResult
    public func signOut(remove: Bool = false) async throws -> Int { try await port.call("signOut", ["remove": remove]) }

    /// Ends every watch, and frees the file. Pending edits stay in it for the next launch. To close twice does nothing.
    public func close() async throws {
        do {
            try await Task { try await port.tell("close") }.value // a task of its own, which the caller's cancellation does not reach
        } catch let error as ShapeshiftError where error.code == "closed" {}
    }
}

/// One space, in the app's version. `shapeshift gen` gives it a property for each collection.
public struct Space: Sendable {
    let port: Port
    public let name: String

    /// With `JSON` as the type, this needs no generated ones.
    public func records<T>(_ collection: String, of type: T.Type = T.self) -> Records<T> { Records(space: self, collection: collection) }

    /// Makes one edit of several ops, which take effect together or not at all.
    @discardableResult
    public func edit(_ build: @Sendable (inout Ops) throws -> Void) async throws -> Edit { try await write("edit", build) }

    func write(_ verb: String, _ build: (inout Ops) throws -> Void) async throws -> Edit {
        var ops = Ops(space: name)
        try build(&ops)
        return try await port.write(verb, ["space": name, "ops": ops.all])
    }

    /// Returns a file from the device, or else from the server.
    public func readFile(_ ref: FileRef) async throws -> Data { try await port.call("readFile", ["space": name, "ref": ref]) }

    /// Writes such a file to the disk, without holding it in memory.
    public func copyFile(_ ref: FileRef, to file: URL) async throws { try await port.tell("readFile", ["space": name, "ref": ref, "path": file.path]) }
}

/// An edit that is safe on the device.
public struct Edit: Sendable {
    /// The edit as the database lists it.
    public let kept: KeptEdit
    let next: JSON?
    let call: Call

    /// Waits for the server's decision. It fails as `closed` if the database closes first, and the edit then stays queued.
    public func verdict() async throws -> Verdict { try await call.next() }
}

extension Port {
    func write(_ verb: String, _ arguments: Object) async throws -> Edit {
        let (report, call): (JSON, Call) = try await begin(verb, arguments)
        return Edit(kept: try report.decoded(), next: report["next"], call: call)
    }
}
