package shapeshift

import com.sun.jna.Native
import java.io.InputStream
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.atomic.AtomicLong
import kotlin.concurrent.thread
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.SupervisorJob
import kotlinx.coroutines.cancel
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.launch
import kotlinx.serialization.json.*

/** The functions of the shared library. client/native/abi.go says what passes through them. */
internal object Library {
    const val LEVEL = 1
    const val ACCEPTED = 0
    const val NO_PORT = -1

    init {
        Native.register(Library::class.java, "shapeshift")
    }

    @JvmStatic external fun shapeshift_new(): Long

    @JvmStatic external fun shapeshift_write(port: Long, request: ByteArray, length: Int): Int

    @JvmStatic external fun shapeshift_read(port: Long, buffer: ByteArray, capacity: Int): Int
}

internal typealias Arguments = JsonObjectBuilder.() -> Unit

/** Sends requests to one device, and hands each event to whoever waits for it. */
internal class Port {
    private val handle = Library.shapeshift_new()
    private val lastId = AtomicLong()
    private val waiting = ConcurrentHashMap<Long, Call>()
    private val sources = ConcurrentHashMap<Long, suspend () -> String>()
    private val asks = CoroutineScope(SupervisorJob() + Dispatchers.IO)

    /** The event with which a failure has ended the port. */
    @Volatile private var lastWords: JsonObject? = null

    init {
        thread(isDaemon = true, name = "shapeshift-events") {
            try {
                Events(handle).bufferedReader().forEachLine { deliver(Json.parseToJsonElement(it).jsonObject) }
            } catch (problem: Throwable) {
                giveUp(problem)
            } finally {
                asks.cancel()
                waiting.values.forEach { it.end(null) }
            }
        }
    }

    /** An event has been lost, as when it does not fit the heap, and nobody knows whose it was. So the port ends, and frees its file. */
    private fun giveUp(problem: Throwable) {
        lastWords = buildJsonObject {
            putJsonObject("error") {
                put("code", "internal")
                put("message", "an answer could not be read: $problem")
            }
        }
        write(lastId.incrementAndGet(), "close") {}
        val unread = ByteArray(DEFAULT_BUFFER_SIZE)
        while (Library.shapeshift_read(handle, unread, unread.size) > 0) continue
    }

    /** A request that has been sent. */
    inner class Call(private val id: Long) {
        private val items = Channel<JsonElement>(Channel.UNLIMITED)
        private val last = CompletableDeferred<JsonObject?>()

        /** Returns the next item, or else the result. */
        suspend fun next(): JsonElement = items.receiveCatching().getOrNull() ?: result()

        /** Any number of callers may wait for it, and one that is cancelled takes nothing from the others. */
        suspend fun result(): JsonElement = last.await().let { it?.get("result") ?: throw failure(it) }

        fun add(item: JsonElement) = items.trySend(item)

        fun end(event: JsonObject?) {
            last.complete(event)
            items.close()
        }

        fun signal(verb: String) {
            write(id, verb) {}
        }
    }

    /** Each source of tokens has a number, so that one user's connection is never given another's token. */
    fun addSource(token: suspend () -> String): Long = lastId.incrementAndGet().also { sources[it] = token }

    suspend fun call(verb: String, arguments: Arguments = {}): JsonElement = begin(verb, arguments).first

    /** Returns a request's first item or result, and the means to wait for more. */
    suspend fun begin(verb: String, arguments: Arguments): Pair<JsonElement, Call> {
        currentCoroutineContext().ensureActive()
        val call = start(verb, arguments)
        try {
            return call.next() to call
        } catch (problem: Throwable) {
            call.signal("cancel")
            throw problem
        }
    }

    /** The flow ends when the device is closed. It asks for an item only once the last has been collected. */
    fun watch(verb: String, arguments: Arguments = {}): Flow<JsonElement> = flow {
        val call = start(verb) {
            arguments()
            put("watch", true)
        }
        try {
            while (true) {
                emit(unlessClosed { call.next() } ?: break)
                call.signal("more")
            }
        } finally {
            call.signal("cancel")
        }
    }

    private fun start(verb: String, arguments: Arguments): Call {
        val id = lastId.incrementAndGet()
        val call = Call(id).also { waiting[id] = it }
        try {
            return when (write(id, verb, arguments)) {
                Library.ACCEPTED -> call
                Library.NO_PORT -> throw failure(null)
                else -> throw ShapeshiftException("bad_request", "the request is too large, or has a value that JSON cannot hold")
            }
        } catch (problem: Throwable) {
            waiting.remove(id)
            throw problem
        }
    }

    private fun write(id: Long, verb: String, arguments: Arguments): Int {
        val request = buildJsonObject {
            put("id", id)
            put("do", verb)
            arguments()
        }
        val bytes = try {
            request.toString().encodeToByteArray(throwOnInvalidSequence = true)
        } catch (_: CharacterCodingException) {
            throw ShapeshiftException("bad_request", "a string has half of a surrogate pair")
        }
        return Library.shapeshift_write(handle, bytes, bytes.size)
    }

    private fun deliver(event: JsonObject) {
        val id = event["id"]?.jsonPrimitive?.long
        when {
            id == null -> lastWords = event
            "source" in event -> asks.launch { answerWithToken(id, event.getValue("source").jsonPrimitive.long) }
            "item" in event -> waiting[id]?.add(event.getValue("item"))
            else -> waiting.remove(id)?.end(event)
        }
    }

    private suspend fun answerWithToken(id: Long, source: Long) {
        runCatching {
            val fresh = sources.getValue(source)()
            write(id, "token") { put("token", fresh) }
        }.onFailure { write(id, "token") { put("failure", it.toString()) } }
    }

    private fun failure(event: JsonObject?): ShapeshiftException {
        val error = (event ?: lastWords)?.get("error")?.jsonObject ?: return ShapeshiftException("closed", "the database is closed")
        return ShapeshiftException(error.text("code"), error.text("message"))
    }
}

private class Events(private val handle: Long) : InputStream() {
    override fun read(): Int = ByteArray(1).let { if (read(it, 0, 1) < 0) -1 else it[0].toInt() and 0xff }

    override fun read(into: ByteArray, offset: Int, length: Int): Int {
        val buffer = if (offset == 0) into else ByteArray(length)
        val count = Library.shapeshift_read(handle, buffer, length)
        if (count <= 0) return -1
        if (buffer !== into) buffer.copyInto(into, offset, 0, count)
        return count
    }
}

internal inline fun <T> unlessClosed(call: () -> T): T? = try {
    call()
} catch (problem: ShapeshiftException) {
    if (problem.code == "closed") null else throw problem
}

internal fun JsonObject.text(name: String): String = getValue(name).jsonPrimitive.content

internal fun jsonOf(texts: List<String>) = JsonArray(texts.map(::JsonPrimitive))

/** Reads, and writes every field. */
internal val json = Json {
    ignoreUnknownKeys = true
    coerceInputValues = true
    encodeDefaults = true
}

/** Leaves out of a new record the fields that the app has not given. */
internal val sparseJson = Json(json) { encodeDefaults = false }
