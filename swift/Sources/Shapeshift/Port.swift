import CShapeshift
import Foundation

/// Sends requests to one device, and hands each event to whoever waits for it.
final class Port: @unchecked Sendable {
    static let level = 1
    private static let accepted: Int32 = 0
    private static let noPort: Int32 = -1

    private let handle = shapeshift_new()
    private let lock = NSLock() // guards the rest
    private var lastID = 0
    private var waiting: [Int: Call] = [:]
    private var sources: [Int: TokenSource] = [:]
    /// Why the port has ended, once it has.
    private var ending = ShapeshiftError(code: "closed", message: "the database is closed")

    private struct Head: Decodable {
        let id: Int?, source: Int?, error: ShapeshiftError?, isItem: Bool

        init(from decoder: Decoder) throws {
            let event = try FieldReader(decoder)
            (id, source, error) = try (event.get("id", or: nil), event.get("source", or: nil), event.get("error", or: nil))
            isItem = try decoder.container(keyedBy: Name.self).contains(Name("item"))
        }
    }

    init() {
        Thread.detachNewThread { self.readEvents() }
    }

    /// Each source of tokens has a number, so that one user's connection is never given another's token.
    func add(_ source: @escaping TokenSource) -> Int {
        let id = newID()
        lock.withLock { sources[id] = source }
        return id
    }

    func call<T: Decodable>(_ verb: String, _ arguments: Object = [:]) async throws -> T { try await begin(verb, arguments).first }

    func tell(_ verb: String, _ arguments: Object = [:]) async throws { let _: JSON = try await call(verb, arguments) }

    /// Returns a request's first item or result, and the means to wait for more.
    func begin<T: Decodable>(_ verb: String, _ arguments: Object) async throws -> (first: T, call: Call) {
        try Task.checkCancellation()
        let call = try start(verb, arguments)
        do {
            return (try await call.next(), call)
        } catch {
            signal(call, "cancel")
            throw error
        }
    }

    func start(_ verb: String, _ arguments: Object) throws -> Call {
        let call = Call(id: newID())
        lock.withLock { waiting[call.id] = call }
        do {
            try write(call.id, verb, arguments)
            return call
        } catch {
            lock.withLock { waiting[call.id] = nil }
            throw error
        }
    }

    func signal(_ call: Call, _ verb: String) { try? write(call.id, verb, [:]) }

    private func newID() -> Int {
        lock.withLock {
            lastID += 1
            return lastID
        }
    }

    private func write(_ id: Int, _ verb: String, _ arguments: Object) throws {
        let bytes = [UInt8](try JSONEncoder().encode(arguments + ["id": id, "do": verb]))
        switch shapeshift_write(handle, bytes, Int32(clamping: bytes.count)) {
        case Self.accepted: return
        case Self.noPort: throw lock.withLock { ending }
        default: throw ShapeshiftError(code: "bad_request", message: "the request is too large")
        }
    }

    private func readEvents() {
        var buffer = [UInt8](repeating: 0, count: 1 << 16)
        var line = Data()
        while case let count = shapeshift_read(handle, &buffer, Int32(buffer.count)), count > 0 {
            for (i, part) in buffer[..<Int(count)].split(separator: 10, omittingEmptySubsequences: false).enumerated() {
                if i > 0 {
                    deliver(line)
                    line = Data()
                }
                line.append(contentsOf: part)
            }
        }
        let (calls, error) = lock.withLock { (waiting.values, ending) }
        calls.forEach { $0.end(.failure(error)) }
    }

    private func deliver(_ event: Data) {
        guard let head = try? JSONDecoder().decode(Head.self, from: event) else { return }
        guard let id = head.id else { return lock.withLock { ending = head.error ?? ending } }
        if let source = head.source {
            Task { await answer(id, from: source) }
        } else if head.isItem {
            lock.withLock { waiting[id] }?.add(event)
        } else {
            lock.withLock { waiting.removeValue(forKey: id) }?.end(head.error.map { .failure($0) } ?? .success(event))
        }
    }

    private func answer(_ id: Int, from source: Int) async {
        do {
            try write(id, "token", ["token": try await lock.withLock { sources[source] }?()])
        } catch {
            try? write(id, "token", ["failure": "no token: \(error)"])
        }
    }
}

/// A request that has been sent.
final class Call: @unchecked Sendable {
    let id: Int
    private let lock = NSLock() // guards the rest
    private var items: [Data] = []
    private var last: Result<Data, ShapeshiftError>?
    private var waiters: [AsyncStream<Void>.Continuation] = []

    private struct Payload<T: Decodable>: Decodable {
        let value: T

        init(from decoder: Decoder) throws {
            let event = try decoder.container(keyedBy: Name.self)
            value = try event.decode(T.self, forKey: Name(event.contains(Name("item")) ? "item" : "result"))
        }
    }

    init(id: Int) { self.id = id }

    func add(_ item: Data) { change { items.append(item) } }

    func end(_ outcome: Result<Data, ShapeshiftError>) { change { last = outcome } }

    /// Returns the next item, or else the result. Any number of tasks may wait for that, and one that is cancelled takes nothing from the others.
    func next<T: Decodable>() async throws -> T {
        while true {
            let (changes, waiter) = AsyncStream<Void>.makeStream()
            let event: Result<Data, ShapeshiftError>? = lock.withLock {
                if items.isEmpty && last == nil { waiters.append(waiter) }
                return items.isEmpty ? last : .success(items.removeFirst())
            }
            if let event { return try JSONDecoder().decode(Payload<T>.self, from: event.get()).value }
            for await _ in changes {}
            try Task.checkCancellation()
        }
    }

    private func change(_ body: () -> Void) {
        lock.withLock {
            body()
            defer { waiters = [] }
            return waiters
        }.forEach { $0.finish() }
    }
}

/// Gives the present value at once, and then each different one that its reader has time for. It ends when the database is closed.
public struct Updates<Element: Sendable>: AsyncSequence, Sendable {
    let port: Port
    let verb: String
    var arguments: Object = [:]
    /// Makes an element from the call's next item and the element before it.
    let read: @Sendable (Call, Element?) async throws -> Element

    public func makeAsyncIterator() -> Iterator { Iterator(self) }

    public final class Iterator: AsyncIteratorProtocol {
        private let updates: Updates
        private var call: Call?
        private var last: Element?

        init(_ updates: Updates) { self.updates = updates }

        deinit { call.map { updates.port.signal($0, "cancel") } }

        public func next() async throws -> Element? {
            if let call { updates.port.signal(call, "more") } else { call = try updates.port.start(updates.verb, updates.arguments + ["watch": true]) }
            do {
                last = .some(try await updates.read(call!, last))
                return last
            } catch let error as ShapeshiftError where error.code == "closed" {
                return nil
            }
        }
    }
}

extension Port {
    func watch<T: Decodable>(_ verb: String, _ arguments: Object = [:]) -> Updates<T> {
        Updates(port: self, verb: verb, arguments: arguments) { call, _ in try await call.next() }
    }
}
