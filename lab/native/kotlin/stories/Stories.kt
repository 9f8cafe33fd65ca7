// An app that ../stories.test.ts builds outside the checkout. Its arguments are a story, a node's URL and a token.

package stories

import java.io.File
import kotlin.time.Duration.Companion.minutes
import kotlinx.coroutines.withTimeout
import shapeshift.*

const val CREW = "north:crew"
val PATIENCE = 2.minutes

class Cluster(private val url: String, val signed: String) {
    suspend fun open(name: String, schema: Schema, more: Options.() -> Unit = {}) = Shapeshift.open(File("$name.db"), schema) {
        urls = listOf(url)
        spaces = listOf(CREW)
        token = { signed }
        offline = true
        more()
    }
}

fun <T> same(got: T, wanted: T) = check(got == wanted) { "got $got, and not $wanted" }

suspend fun refusal(call: suspend () -> Any?): String = try {
    error("it gave ${call()}")
} catch (problem: ShapeshiftException) {
    problem.code
}

suspend fun main(args: Array<String>) = withTimeout(PATIENCE * 2) {
    with(Cluster(args[1], args[2])) {
        when (args[0]) {
            "download" -> download()
            "edit-offline" -> editOffline()
            "reopen" -> reopen()
            "failing-tokens" -> failingTokens()
            "types" -> types()
            "queries" -> queries()
            "forms" -> forms()
            "users" -> users()
            "mistakes" -> mistakes()
            "large-answer" -> largeAnswer()
            else -> error("there is no story ${args[0]}")
        }
    }
}
