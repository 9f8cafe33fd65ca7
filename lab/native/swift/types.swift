// The library's calls, on the types of ../types.yaml.

import Foundation
import Shapeshift

func job(_ id: String, _ change: (inout Jobs) -> Void = { _ in }) -> Jobs {
    var job = Jobs(id: id, site: JobsSite(city: "Hull"), title: "Job \(id)")
    change(&job)
    return job
}

func written(_ edit: Edit) -> [String] {
    (edit.kept.ops ?? []).flatMap { op in
        if case .object(let fields) = op["set"] { Array(fields.keys) } else { [String]() }
    }
}

func types() async throws {
    let space = try await open("types", schemaV1).space(crew)
    let jobs = space.jobs
    var full = job("full") {
        ($0.title, $0.size, $0.price, $0.done) = ("Nul \0, line\n and 😀", 9_007_199_254_740_991, 1e21, false)
        ($0.dueAt, $0.class_, $0.state, $0.extra) = ("2027-01-10T06:00:00Z", "A", .saidNo, .array([.null]))
        ($0.marks, $0.points, $0.readings) = ([.b], [JobsPoints(x: 0.1)], ["a.b": 1.5])
        ($0.tags, $0.visits) = (["x", "x"], [JobsVisits(psi: [1, 2.5], who: "Ana")])
    }
    for record in [full, job("bare")] {
        try await jobs.create(record)
        same(try await jobs.get(record.id)!.value, record)
        same(written(try await jobs.update(jobs.get(record.id)!) { _ in }.edit), [])
    }
    full.done = nil
    same(try await jobs.update(jobs.get("full")!) { $0.done = nil }.next.value, full)
    same(try await jobs.get("full")!.value, full)

    // The types cannot tell a null in an object from a missing field, and must not rewrite another client's array for that.
    try await space.records("jobs", of: JSON.self).set("bare", Field<JSON, JSON>("points").to(FieldReader.literal(#"[{"x":1,"y":null},{}]"#)))
    same(written(try await jobs.update(jobs.get("bare")!) { $0.size = 2 }.edit), ["size"])
    same(try await space.name_.count() + space.string.count(), 0)
}

func queries() async throws {
    let db = try await open("queries", schemaV1)
    let jobs = db.space(crew).jobs
    try await db.space(crew).edit { ops in
        for n: Int64 in 1...6 { try ops.create(jobs, job("j\(n)") { ($0.size, $0.done, $0.tags) = (n, n % 2 == 0, ["t\(n)"]) }) }
    }
    func ids(_ query: Query<Jobs>) async throws -> String { try await jobs.find(query).map(\.id).joined(separator: " ") }
    same(try await ids(.all.filter(Jobs.size > 1, Jobs.size <= 4, Jobs.siteCity == "Hull").order(by: Jobs.size, descending: true)), "j4 j3 j2")
    same(try await ids(.all.filter(Jobs.tags.contains("t5"))), "j5")
    same(try await ids(.all.search("j6").searching(Jobs.title)), "j6")
    same(try await ids(.all.filter(Jobs.size.isIn([1, 9]))), "j1")
    same(try await ids(.all.order(by: Jobs.size).after(jobs.get("j2")!).offset(1).limit(2)), "j4 j5")
    let groups = try await jobs.aggregate(.all.group(by: Jobs.done).sum(Jobs.size))
    same(try groups.map { "\(try $0.value(of: Jobs.done)!) \($0.count) \($0.sum(of: Jobs.size)!)" }, ["false 3 9", "true 3 12"])

    let pages = jobs.watch(.all.order(by: Jobs.size).limit(3)).makeAsyncIterator()
    let counts = jobs.watchCount().makeAsyncIterator()
    same(try await pages.next()?.map(\.id), ["j1", "j2", "j3"])
    same(try await counts.next(), 6)
    try await jobs.set("j1", Jobs.size.to(3))
    same(try await pages.next()?.map { "\($0.id) \($0.value.size)" }, ["j2 2", "j1 3", "j3 3"])
    try await jobs.delete("j2")
    same(try await pages.next()?.map(\.id), ["j1", "j3", "j4"])
    same(try await counts.next(), 5)
    same(try await ids(.all.deleted()), "j2")
    same(try await jobs.get("j2")?.id, nil)
    try await jobs.restore("j2")
    same(try await jobs.get("j2")?.value.size, 2)
    try await db.close()
    same(try await counts.next(), nil)
}

func forms() async throws {
    let (ana, bo) = try await (open("ana", schemaV1), open("bo", schemaV1))
    let (hers, his) = (ana.space(crew).jobs, bo.space(crew).jobs)
    func sync() async throws {
        for db in [bo, ana, bo] { same(try await db.syncOnce(within: patience).done, true) }
    }
    let created = try await his.create(job("j") { $0.visits = [JobsVisits(who: "Cy")] })
    let impatient = Task { try await created.verdict() }
    impatient.cancel()
    same(try? await impatient.value, nil)
    try await sync()
    same(try await [created.verdict(), created.verdict()], [.applied, .applied])

    // Her form stays open, through the app's saved state, while his work arrives.
    let form = try JSONEncoder().encode(await hers.get("j")!)
    try await his.update(his.get("j")!) { ($0.title, $0.size, $0.visits) = ("His", 5, $0.visits + [JobsVisits(who: "Bo")]) }
    try await his.increment("j", Jobs.hours, by: 1)
    try await sync()
    let saved = try await hers.update(JSONDecoder().decode(Shown<Jobs>.self, from: form)) {
        ($0.title, $0.hours, $0.visits) = ("Hers", $0.hours + 2, $0.visits + [JobsVisits(who: "Ana")])
    }
    try await hers.update(saved.next) { $0.hours += 4 }
    try await hers.increment("j", Jobs.hours, by: 8)
    try await sync()
    let merged = try await his.get("j")!.value
    same("\(merged.title) \(merged.size) \(merged.hours) \(merged.visits.map(\.who).sorted().joined())", "Hers 5 15.0 AnaBoCy")

    let conflicts = try await bo.conflicts.now
    same(conflicts.map(\.fields), [["title"]])
    same(conflicts[0].lost.value, .string("His"))
    try await bo.keep(conflicts[0], .lost)
    try await sync()
    same(try await hers.get("j")!.value.title, "His")
    same(try await ana.conflicts.now, [])
    same(try await refusal { try await bo.keep(conflicts[0], .won) }, "not_listed")

    let forbidden = try await ana.space("south:crew").jobs.create(job("k"))
    try await ana.connect()
    guard case .rejected("forbidden", _) = try await forbidden.verdict() else { return same("allowed", "forbidden") }
    try await ana.dismiss(ana.rejected.now[0])
    same(try await ana.rejected.now, [])
}

func users() async throws {
    let db = try await open("shared", schemaV1, user: "ana")
    let jobs = db.space(crew).jobs
    let photo = try await db.addFile(Data("a leak".utf8))
    try await jobs.create(job("hers") { $0.photo = photo })
    try await jobs.recount("hers", Jobs.hours, as: 3)
    same(try await db.uploads.now.map(\.ref), [photo])
    same(try await db.signOut(), 3)
    try await db.setUser("bo") { throw CancellationError() }
    same(try await [jobs.count(), db.pending.now.count, db.uploads.now.count], [0, 0, 0])
    try await db.setUser("ana") { signed }
    same(try await db.syncOnce(within: patience).done, true)
    same(try await jobs.get("hers")!.value.hours, 3)
    try await db.leave(crew)
    same(try await jobs.count(), 0)
    try await db.follow(crew)
    same(try await db.syncOnce(within: patience).done, true)
    same(try await db.space(crew).readFile(jobs.get("hers")!.value.photo!), Data("a leak".utf8))
}

func mistakes() async throws {
    let db = try await open("mistakes", schemaV1)
    let jobs = db.space(crew).jobs
    same(try await refusal { try await open("mistakes", schemaV1) }, "failed")
    same(try await refusal { try await open("other", AppSchema(bundle: "{")) }, "bad_request")
    same(try await refusal { try await jobs.create(job("j") { $0.dueAt = "soon" }) }, "invalid")
    same(try await refusal { try await jobs.create(job("j") { $0.size = 9_007_199_254_740_993 }) }, "invalid")
    same(try await refusal { try await jobs.watch(.all.filter(Field<Jobs, Int>("nothing") == 1)).now }, "invalid")
    let edit = try await jobs.create(job("j"))
    same(try await db.status.now.pending, 1)
    for _ in 1...2 { try await db.close() }
    same(try await refusal { try await edit.verdict() }, "closed")
    same(try await refusal { try await jobs.get("j") }, "closed")
    same(try await refusal { try await jobs.create(job("k")) }, "closed")
    same(try await open("mistakes", schemaV1).space(crew).jobs.count(), 1)
}

try await ["types": types, "queries": queries, "forms": forms, "users": users, "mistakes": mistakes][story]!()
