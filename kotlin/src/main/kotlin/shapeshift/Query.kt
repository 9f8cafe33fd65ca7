package shapeshift

import java.math.BigDecimal
import kotlinx.serialization.KSerializer
import kotlinx.serialization.json.*
import kotlinx.serialization.serializer

/** A field of the records of type [T], which holds a [V]. `shapeshift gen` writes one for each, as in `Inspections.title`. */
class Field<T, V>(val path: String, serializer: () -> KSerializer<V>) {
    private val serializer by lazy(serializer)

    infix fun eq(value: V) = condition("eq", encode(value))

    infix fun ne(value: V) = condition("ne", encode(value))

    infix fun gt(value: V & Any) = condition("gt", encode(value))

    infix fun gte(value: V & Any) = condition("gte", encode(value))

    infix fun lt(value: V & Any) = condition("lt", encode(value))

    infix fun lte(value: V & Any) = condition("lte", encode(value))

    infix fun isIn(values: Iterable<V>) = condition("in", JsonArray(values.map(::encode)))

    infix fun to(value: V): Assignment<T> = Assignment(path, encode(value))

    val ascending: Order<T> get() = Order(path)

    val descending: Order<T> get() = Order("-$path")

    internal fun condition(test: String, operand: JsonElement) = Condition<T>(path, test, operand)

    internal fun encode(value: V) = json.encodeToJsonElement(serializer, value)

    internal fun decode(value: JsonElement) = json.decodeFromJsonElement(serializer, value)
}

inline fun <T, reified V> field(path: String): Field<T, V> = Field(path) { serializer<V>() }

/** The list or the array has this item. */
infix fun <T, E, V : List<E>?> Field<T, V>.has(item: E): Condition<T> {
    @Suppress("UNCHECKED_CAST")
    return condition("contains", encode(listOf(item) as V).jsonArray[0])
}

class Condition<T> internal constructor(internal val path: String, internal val test: String, internal val operand: JsonElement)

class Order<T> internal constructor(internal val text: String)

class Assignment<T> internal constructor(internal val path: String, internal val value: JsonElement)

internal fun jsonOf(values: Array<out Assignment<*>>) = JsonObject(values.associate { it.path to it.value })

/** What a query and an aggregation have in common. spec/queries.md says what each part means. */
sealed class Choice<T> {
    internal val options = mutableMapOf<String, JsonElement>()
    private val conditions = mutableMapOf<String, MutableMap<String, JsonElement>>()

    /** A record must meet all of the conditions. */
    fun where(vararg all: Condition<T>) = all.forEach {
        val earlier = conditions.getOrPut(it.path, ::mutableMapOf).put(it.test, it.operand)
        require(earlier == null) { "${it.path} has two conditions with ${it.test}" }
    }

    /** Chooses the children of one record. */
    fun parent(id: String) = options.set("parent", JsonPrimitive(id))

    /** Chooses among the records that are deleted. */
    fun deleted() = options.set("deleted", JsonPrimitive(true))

    internal fun toJson() = JsonObject(options + ("where" to JsonObject(conditions.mapValues { JsonObject(it.value) })))

    internal fun append(option: String, paths: List<String>) = options.set(option, JsonArray(options[option]?.jsonArray.orEmpty() + jsonOf(paths)))
}

class Query<T> internal constructor() : Choice<T>() {
    fun orderBy(vararg orders: Order<T>) = append("orderBy", orders.map { it.text })

    fun orderBy(field: Field<T, *>) = orderBy(field.ascending)

    /** Chooses the records that follow one, so that pages neither repeat nor skip. */
    fun after(last: Shown<T>) = options.set("after", last.record.getValue("fields"))

    fun offset(count: Int) = options.set("offset", JsonPrimitive(count))

    fun limit(count: Int) {
        require(count > 0) { "a limit must be positive, and not $count" }
        options["limit"] = JsonPrimitive(count)
    }

    /** Each word must begin a word of the record, in these fields or else in all that hold text. */
    fun search(words: String, vararg fields: Field<T, *>) {
        options["search"] = JsonPrimitive(words)
        if (fields.isNotEmpty()) append("searchIn", fields.map { it.path })
    }
}

class Aggregation<T> internal constructor() : Choice<T>() {
    fun by(vararg fields: Field<T, *>) = append("by", fields.map { it.path })

    fun sum(vararg fields: Field<T, *>) = append("sum", fields.map { it.path })
}

/** The records that have the same values in the fields of [Aggregation.by]. */
class Group<T> internal constructor(private val group: JsonObject) {
    val count: Int get() = group.getValue("count").jsonPrimitive.int

    operator fun <V> get(field: Field<T, V>): V = field.decode(group.getValue("by").jsonObject.getValue(field.path))

    fun sum(field: Field<T, *>): BigDecimal = BigDecimal(group.getValue("sum").jsonObject.text(field.path))
}
