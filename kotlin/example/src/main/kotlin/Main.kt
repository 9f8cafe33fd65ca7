import java.io.File
import kotlin.time.Duration.Companion.seconds
import kotlinx.coroutines.flow.first
import shapeshift.*

suspend fun main(args: Array<String>) {
    val db = Shapeshift.open(File("jobs.db"), SchemaV1) {
        urls = listOf(args[0])
        spaces = listOf("north:crew")
        token = { args.getOrElse(1) { "" } } // A real app asks its sign-in service.
    }
    val jobs = db.space("north:crew").jobs
    jobs.create(Jobs(title = "Check the pump")) // It returns once the edit is on disk.

    val open = jobs.watch { // A Flow, which gives the list again whenever it changes.
        where(Jobs.status eq JobsStatus.OPEN)
        orderBy(Jobs.title)
        limit(50)
    }
    val shown = open.first().first()

    val photo = db.addFile("a leak".toByteArray(), "image/jpeg")
    val saved = jobs.update(shown) {
        copy(status = JobsStatus.DONE, photos = photos + JobsPhotos(file = photo))
    }
    when (val verdict = saved.edit.verdict()) {
        Applied -> println("${shown.value.title}: ${saved.next.value.status}")
        is Rejected -> println(verdict.reason)
    }
    println("Synced, with the photo: ${db.syncOnce(25.seconds).done}")
    db.close()
}
