import Foundation

/// A record as the user was shown it. A form keeps it while it is open, so that its save writes only what the user has changed,
/// and merges with whatever has come from colleagues meanwhile. It can be kept in an app's saved state, for the same version.
public struct Shown<T: Codable & Sendable>: Codable, Sendable, Identifiable {
    public let id: String
    public let value: T
    let record: JSON

    public init(from decoder: Decoder) throws {
        record = try JSON(from: decoder)
        value = try FieldReader(decoder).get("fields")
        id = try (record["fields"]?["id"] ?? .null).decoded()
    }

    public func encode(to encoder: Encoder) throws { try record.encode(to: encoder) }
}

/// The ops of one edit. `Records` says what each does.
public struct Ops {
    let space: String
    var all: [Object] = []

    /// With a parent it adds an entry to that record's list, whose path is the collection, as in `jobs.visits`.
    public mutating func create<T>(_ records: Records<T>, _ record: T, parent: String? = nil) throws {
        var fields: [String: JSON] = try JSON(record, sparse: true).decoded()
        try add("create", records, fields.removeValue(forKey: "id")?.decoded() ?? newID(), ["set": fields, "unchanged": record, "parent": parent])
    }

    public mutating func update<T>(_ records: Records<T>, _ shown: Shown<T>, _ change: (inout T) throws -> Void) throws {
        var changed = shown.value
        try change(&changed)
        try add("update", records, shown.id, ["shown": shown.record, "unchanged": shown.value, "set": changed])
    }

    public mutating func set<T>(_ records: Records<T>, _ id: String, _ values: [Assignment<T>]) throws {
        try add("update", records, id, ["set": values.asObject()])
    }

    public mutating func increment<T, V>(_ records: Records<T>, _ id: String, _ field: Field<T, V>, by amount: Double) throws {
        try add("update", records, id, ["increment": [field.path: amount]])
    }

    public mutating func recount<T, V>(_ records: Records<T>, _ id: String, _ field: Field<T, V>, as figure: Double) throws {
        try add("update", records, id, ["recount": [field.path: figure]])
    }

    public mutating func delete<T>(_ records: Records<T>, _ shown: Shown<T>) throws { try add("delete", records, shown.id, ["shown": shown.record]) }

    public mutating func delete<T>(_ records: Records<T>, _ id: String) throws { try add("delete", records, id, [:]) }

    public mutating func restore<T>(_ records: Records<T>, _ id: String) throws { try add("restore", records, id, [:]) }

    private mutating func add<T>(_ op: String, _ records: Records<T>, _ id: String, _ arguments: Object) throws {
        guard records.space.name == space else {
            throw ShapeshiftError(code: "bad_request", message: "an edit of \(space) cannot write to \(records.space.name)")
        }
        all.append(arguments + ["op": op, "collection": records.collection, "id": id])
    }
}

/// One collection of one space.
public struct Records<T: Codable & Sendable>: Sendable {
    let space: Space
    public let collection: String

    private struct Page: Decodable {
        let ids: [String], records: [Shown<T>]
    }

    private var port: Port { space.port }

    private func about(_ arguments: Object) -> Object { arguments + ["space": space.name, "collection": collection] }

    public func get(_ id: String) async throws -> Shown<T>? { try await port.call("get", about(["record": id])) }

    public func find(_ query: Query<T> = .all) async throws -> [Shown<T>] { (try await port.call("find", about(["query": query])) as Page).records }

    public func count(_ query: Query<T> = .all) async throws -> Int { try await port.call("count", about(["query": query])) }

    /// Counts and sums the groups that the query's `group` and `sum` ask for.
    public func aggregate(_ query: Query<T>) async throws -> [Tally<T>] { try await port.call("aggregate", about(["query": query])) }

    public func watch(_ query: Query<T> = .all) -> Updates<[Shown<T>]> {
        Updates(port: port, verb: "find", arguments: about(["query": query])) { call, last in
            let page: Page = try await call.next()
            // Swift takes two spellings of one letter to be equal, and ids are equal only byte for byte.
            let byID = Dictionary(((last ?? []) + page.records).map { (Array($0.id.utf8), $0) }) { $1 }
            return page.ids.compactMap { byID[Array($0.utf8)] }
        }
    }

    public func watchCount(_ query: Query<T> = .all) -> Updates<Int> { port.watch("count", about(["query": query])) }

    public func watchAggregate(_ query: Query<T>) -> Updates<[Tally<T>]> { port.watch("aggregate", about(["query": query])) }

    @discardableResult
    public func create(_ record: T) async throws -> Edit { try await space.edit { try $0.create(self, record) } }

    /// Saves a form. It writes the fields and the items that differ from those that were shown. The form's next save starts from `next`.
    @discardableResult
    public func update(_ shown: Shown<T>, _ change: @Sendable (inout T) throws -> Void) async throws -> (edit: Edit, next: Shown<T>) {
        let edit = try await space.write("save") { try $0.update(self, shown, change) }
        return (edit, try (edit.next ?? .null).decoded())
    }

    /// Changes some fields without a form. The user is taken to have seen what the device shows now.
    @discardableResult
    public func set(_ id: String, _ values: Assignment<T>...) async throws -> Edit { try await space.edit { try $0.set(self, id, values) } }

    /// Adds to a field that has `merge: sum`. It is never a conflict.
    @discardableResult
    public func increment<V>(_ id: String, _ field: Field<T, V>, by amount: Double) async throws -> Edit {
        try await space.edit { try $0.increment(self, id, field, by: amount) }
    }

    /// Gives such a field a figure that was counted, where `update` would add the figure's difference from the one that was shown.
    @discardableResult
    public func recount<V>(_ id: String, _ field: Field<T, V>, as figure: Double) async throws -> Edit {
        try await space.edit { try $0.recount(self, id, field, as: figure) }
    }

    /// Hides a record and its children. Work on it that the user was not shown is a conflict.
    @discardableResult
    public func delete(_ shown: Shown<T>) async throws -> Edit { try await space.edit { try $0.delete(self, shown) } }

    @discardableResult
    public func delete(_ id: String) async throws -> Edit { try await space.edit { try $0.delete(self, id) } }

    @discardableResult
    public func restore(_ id: String) async throws -> Edit { try await space.edit { try $0.restore(self, id) } }

    /// Moves a record to another space, perhaps with some changes. Like any edit it works offline.
    @discardableResult
    public func move(_ id: String, to other: String, _ values: Assignment<T>...) async throws -> Edit {
        try await port.write("move", about(["record": id, "to": other, "set": values.isEmpty ? nil : values.asObject() as Object?]))
    }
}
