import Foundation

/// What a field of type `json` holds. A record can be read as one too, without generated types.
public enum JSON: Codable, Hashable, Sendable {
    case null
    case bool(Bool)
    case number(Double)
    case string(String)
    case array([JSON])
    case object([String: JSON])

    public init(from decoder: Decoder) throws {
        let value = try decoder.singleValueContainer()
        if value.decodeNil() {
            self = .null
        } else if let text = try? value.decode(String.self) {
            self = .string(text)
        } else if let flag = try? value.decode(Bool.self) {
            self = .bool(flag)
        } else if let number = try? value.decode(Double.self) {
            self = .number(number)
        } else if let items = try? value.decode([JSON].self) {
            self = .array(items)
        } else {
            self = .object(try value.decode([String: JSON].self))
        }
    }

    public func encode(to encoder: Encoder) throws {
        var value = encoder.singleValueContainer()
        switch self {
        case .null: try value.encodeNil()
        case .bool(let flag): try value.encode(flag)
        case .number(let number): try value.encode(number)
        case .string(let text): try value.encode(text)
        case .array(let items): try value.encode(items)
        case .object(let fields): try value.encode(fields)
        }
    }

    public subscript(name: String) -> JSON? {
        if case .object(let fields) = self { fields[name] } else { nil }
    }

    /// With `sparse` it leaves out of a generated struct the fields that the app has not given.
    init(_ value: some Encodable, sparse: Bool = false) throws {
        let encoder = JSONEncoder()
        encoder.userInfo[.sparse] = sparse
        self = try JSONDecoder().decode(JSON.self, from: encoder.encode(value))
    }

    func decoded<T: Decodable>() throws -> T { try JSONDecoder().decode(T.self, from: JSONEncoder().encode(self)) }
}

/// The fields of a request, or of any other object that is only sent.
struct Object: Encodable, Sendable, ExpressibleByDictionaryLiteral {
    var fields: [String: any Encodable & Sendable]

    init(dictionaryLiteral pairs: (String, any Encodable & Sendable)...) { fields = Dictionary(pairs) { $1 } }

    static func + (left: Object, right: Object) -> Object {
        var both = left
        both.fields.merge(right.fields) { $1 }
        return both
    }

    func encode(to encoder: Encoder) throws {
        var object = encoder.container(keyedBy: Name.self)
        for (name, value) in fields { try object.encode(value, forKey: Name(name)) }
    }
}

struct Name: CodingKey {
    let stringValue: String
    var intValue: Int? { nil }

    init(_ name: String) { stringValue = name }
    init(stringValue: String) { self.stringValue = stringValue }
    init?(intValue: Int) { nil }
}

extension CodingUserInfoKey {
    static let sparse = CodingUserInfoKey(rawValue: "shapeshift.sparse")!
}

/// Generated code reads a struct's fields with it.
public struct FieldReader {
    private let object: KeyedDecodingContainer<Name>

    public init(_ decoder: Decoder) throws { object = try decoder.container(keyedBy: Name.self) }

    public func get<V: Decodable>(_ name: String) throws -> V { try object.decode(V.self, forKey: Name(name)) }

    public func get<V: Decodable>(_ name: String, or fallback: @autoclosure () -> V) throws -> V {
        try object.decodeIfPresent(V.self, forKey: Name(name)) ?? fallback()
    }

    /// Reads a default that `shapeshift gen` has written.
    public static func literal<V: Decodable>(_ json: String) -> V { try! JSONDecoder().decode(V.self, from: Data(json.utf8)) }
}

/// Generated code writes a struct's fields with it.
public struct FieldWriter {
    private var object: KeyedEncodingContainer<Name>
    private let isSparse: Bool

    public init(_ encoder: Encoder, alwaysSparse: Bool) {
        object = encoder.container(keyedBy: Name.self)
        isSparse = alwaysSparse || encoder.userInfo[.sparse] as? Bool == true
    }

    public mutating func put(_ name: String, _ value: some Encodable) throws { try object.encode(value, forKey: Name(name)) }

    public mutating func put<V: Encodable & Equatable>(_ name: String, _ value: V, or fallback: @autoclosure () -> V) throws {
        if !isSparse || value != fallback() { try put(name, value) }
    }
}
