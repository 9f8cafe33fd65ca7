import Foundation

/// A field of the records of type `T`, which holds a `V`. `shapeshift gen` writes one for each, as in `Inspections.title`.
public struct Field<T, V: Codable & Sendable>: Sendable {
    public let path: String

    public init(_ path: String) { self.path = path }

    public static func == (field: Self, value: V) -> Condition<T> { field.condition("eq", value) }
    public static func != (field: Self, value: V) -> Condition<T> { field.condition("ne", value) }
    public static func > (field: Self, value: V) -> Condition<T> { field.condition("gt", value) }
    public static func >= (field: Self, value: V) -> Condition<T> { field.condition("gte", value) }
    public static func < (field: Self, value: V) -> Condition<T> { field.condition("lt", value) }
    public static func <= (field: Self, value: V) -> Condition<T> { field.condition("lte", value) }

    public func isIn(_ values: [V]) -> Condition<T> { condition("in", values) }

    /// The list or the array has this item.
    public func contains<Item>(_ item: Item) -> Condition<T> where V == [Item], Item: Codable & Sendable { condition("contains", item) }
    public func contains<Item>(_ item: Item) -> Condition<T> where V == [Item]?, Item: Codable & Sendable { condition("contains", item) }

    public func to(_ value: V) -> Assignment<T> { Assignment(path: path, value: value) }

    private func condition(_ test: String, _ operand: some Encodable & Sendable) -> Condition<T> { Condition(path: path, test: test, operand: operand) }
}

public struct Condition<T>: Sendable {
    let path: String, test: String, operand: any Encodable & Sendable
}

public struct Assignment<T>: Sendable {
    let path: String, value: any Encodable & Sendable
}

extension Array {
    func asObject<T>() -> Object where Element == Assignment<T> { reduce([:]) { $0 + [$1.path: $1.value] } }
}

/// Chooses records, as in `.all.filter(Jobs.done == false).order(by: Jobs.title).limit(50)`. spec/queries.md says what each part means.
public struct Query<T: Codable & Sendable>: Encodable, Sendable {
    private var options: Object = [:]
    private var conditions: [Condition<T>] = []

    public static var all: Query { Query() }

    /// A record must meet all of the conditions.
    public func filter(_ more: Condition<T>...) -> Query { Query(options: options, conditions: conditions + more) }

    public func order<V>(by field: Field<T, V>, descending: Bool = false) -> Query { appending("orderBy", (descending ? "-" : "") + field.path) }

    /// Chooses the records that follow one, so that pages neither repeat nor skip.
    public func after(_ last: Shown<T>) -> Query { with(["after": last.record["fields"]]) }

    public func offset(_ count: Int) -> Query { with(["offset": count]) }

    public func limit(_ count: Int) -> Query { with(["limit": count]) }

    /// Chooses the children of one record.
    public func parent(_ id: String) -> Query { with(["parent": id]) }

    /// Chooses among the records that are deleted.
    public func deleted() -> Query { with(["deleted": true]) }

    /// Each word must begin a word of the record, in the fields of `searching` or else in all that hold text.
    public func search(_ words: String) -> Query { with(["search": words]) }

    public func searching<V>(_ field: Field<T, V>) -> Query { appending("searchIn", field.path) }

    /// This and `sum` are for `aggregate` alone.
    public func group<V>(by field: Field<T, V>) -> Query { appending("by", field.path) }

    public func sum<V>(_ field: Field<T, V>) -> Query { appending("sum", field.path) }

    public func encode(to encoder: Encoder) throws {
        var tests: [String: Object] = [:]
        for c in conditions where tests[c.path, default: [:]].fields.updateValue(c.operand, forKey: c.test) != nil {
            throw ShapeshiftError(code: "bad_request", message: "\(c.path) has two conditions with \(c.test)")
        }
        if let limit = options.fields["limit"] as? Int, limit <= 0 {
            throw ShapeshiftError(code: "bad_request", message: "a limit must be positive, and not \(limit)")
        }
        try (options + ["where": tests]).encode(to: encoder)
    }

    private func with(_ more: Object) -> Query { Query(options: options + more, conditions: conditions) }

    private func appending(_ option: String, _ path: String) -> Query { with([option: (options.fields[option] as? [String] ?? []) + [path]]) }
}

/// The records that have the same values in the fields by which a query groups them.
public struct Tally<T>: Decodable, Sendable {
    public let count: Int
    private let by: JSON
    private let sum: JSON

    public func value<V>(of field: Field<T, V>) throws -> V { try (by[field.path] ?? .null).decoded() }

    /// It is nil unless the query asked for it.
    public func sum<V>(of field: Field<T, V>) -> Decimal? {
        switch sum[field.path] {
        case .number(let number): Decimal(string: "\(number)")
        case .string(let text): Decimal(string: text)
        default: nil
        }
    }
}
