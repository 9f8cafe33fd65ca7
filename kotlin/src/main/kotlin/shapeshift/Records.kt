package shapeshift

import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.emitAll
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.flow.map
import kotlinx.serialization.KSerializer
import kotlinx.serialization.json.*

/**
 * A record as the user was shown it. A form keeps it while it is open, so that its save writes only what the user has changed,
 * and merges with whatever has come from colleagues meanwhile.
 */
class Shown<out T> internal constructor(val value: T, internal val record: JsonObject) {
    val id: String get() = record.getValue("fields").jsonObject.text("id")

    /** Text for an app's saved state, from which [Records.reopen] gives the record back, even in a later launch of the same version. */
    fun toText(): String = record.toString()

    override fun toString(): String = value.toString()
}

/** A form's save, and the record from which its next one starts. */
class Saved<out T> internal constructor(val edit: Edit, val next: Shown<T>)

/** One collection of one space. Its flows give the present result at once, and then each different one that the collector has time for. */
class Records<T> internal constructor(internal val space: Space, val collection: String, internal val serializer: KSerializer<T>) {
    private val port = space.port

    suspend fun get(id: String): Shown<T>? = (port.call("get", about { put("record", id) }) as? JsonObject)?.let(::show)

    suspend fun find(query: Query<T>.() -> Unit = {}): List<Shown<T>> = recordsOf(port.call("find", asking(query)))

    suspend fun count(query: Query<T>.() -> Unit = {}): Int = port.call("count", asking(query)).jsonPrimitive.int

    suspend fun aggregate(query: Aggregation<T>.() -> Unit): List<Group<T>> = groupsOf(port.call("aggregate", grouping(query)))

    /** A record that has not changed is the very same object as in the last list. */
    fun watch(query: Query<T>.() -> Unit = {}): Flow<List<Shown<T>>> {
        val pages = port.watch("find", asking(query))
        return flow {
            var last = emptyList<Shown<T>>()
            emitAll(
                pages.map { page ->
                    val byId = (last + recordsOf(page)).associateBy { it.id }
                    page.jsonObject.getValue("ids").jsonArray.map { byId.getValue(it.jsonPrimitive.content) }.also { last = it }
                },
            )
        }
    }

    fun watch(id: String): Flow<Shown<T>?> = watch { where(field<T, String>("id") eq id) }.map { it.firstOrNull() }

    fun watchCount(query: Query<T>.() -> Unit = {}): Flow<Int> = port.watch("count", asking(query)).map { it.jsonPrimitive.int }

    fun watchAggregate(query: Aggregation<T>.() -> Unit): Flow<List<Group<T>>> = port.watch("aggregate", grouping(query)).map(::groupsOf)

    suspend fun create(record: T): Edit = space.edit { create(this@Records, record) }

    /** Saves a form. It writes the fields and the items that differ from those that were shown. */
    suspend fun update(shown: Shown<T>, change: T.() -> T): Saved<T> {
        val edit = space.write("save") { update(this@Records, shown, change) }
        return Saved(edit, show(edit.report.getValue("next").jsonObject))
    }

    /** Changes some fields without a form. The user is taken to have seen what the device shows now. */
    suspend fun set(id: String, vararg values: Assignment<T>): Edit = space.edit { set(this@Records, id, *values) }

    /** Adds to a field that has `merge: sum`. It is never a conflict. */
    suspend fun increment(id: String, field: Field<T, out Number?>, by: Number): Edit = space.edit { increment(this@Records, id, field, by) }

    /** Gives such a field a figure that was counted, where [update] would add the figure's difference from the one that was shown. */
    suspend fun recount(id: String, field: Field<T, out Number?>, figure: Number): Edit = space.edit { recount(this@Records, id, field, figure) }

    /** Hides a record and its children. Work on it that the user was not shown is a conflict. */
    suspend fun delete(shown: Shown<T>): Edit = space.edit { delete(this@Records, shown) }

    suspend fun delete(id: String): Edit = space.edit { delete(this@Records, id) }

    suspend fun restore(id: String): Edit = space.edit { restore(this@Records, id) }

    /** Moves a record to another space, perhaps with some changes. Like any edit it works offline. */
    suspend fun move(id: String, to: String, vararg values: Assignment<T>): Edit = port.writeEdit(
        "move",
        about {
            put("record", id)
            put("to", to)
            if (values.isNotEmpty()) put("set", jsonOf(values))
        },
    )

    /** Reads what [Shown.toText] wrote. */
    fun reopen(text: String): Shown<T> = show(Json.parseToJsonElement(text).jsonObject)

    private fun show(record: JsonObject) = Shown(json.decodeFromJsonElement(serializer, record.getValue("fields")), record)

    private fun recordsOf(page: JsonElement) = page.jsonObject.getValue("records").jsonArray.map { show(it.jsonObject) }

    private fun groupsOf(groups: JsonElement) = groups.jsonArray.map { Group<T>(it.jsonObject) }

    private fun asking(query: Query<T>.() -> Unit) = about(Query<T>().apply(query))

    private fun grouping(query: Aggregation<T>.() -> Unit) = about(Aggregation<T>().apply(query))

    private fun about(choice: Choice<T>): Arguments = choice.toJson().let { query -> about { put("query", query) } }

    private fun about(arguments: Arguments): Arguments = {
        put("space", space.name)
        put("collection", collection)
        arguments()
    }
}
