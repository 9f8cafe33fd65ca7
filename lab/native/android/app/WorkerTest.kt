package jobs

import HasDatabase
import SyncWorker
import android.app.Application
import androidx.work.ListenableWorker.Result
import androidx.work.testing.TestListenableWorkerBuilder
import java.io.File
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.runBlocking
import org.junit.Assert.*
import org.junit.Test
import org.junit.runner.RunWith
import org.robolectric.RobolectricTestRunner
import org.robolectric.RuntimeEnvironment
import org.robolectric.annotation.Config
import shapeshift.*

private const val CREW = "north:crew"

private fun Options.reachTheNode() {
    urls = listOf(System.getProperty("url")!!)
    spaces = listOf(CREW)
    token = { System.getProperty("token")!! }
}

class App : Application(), HasDatabase {
    var opened: Shapeshift? = null

    override suspend fun database() = opened ?: Shapeshift.open(this, SchemaV1) {
        reachTheNode()
        offline = true
    }.also { opened = it }
}

@RunWith(RobolectricTestRunner::class)
@Config(sdk = [34], application = App::class, manifest = Config.NONE)
class WorkerTest {
    @Test
    fun theWorkerSendsWhatAnEarlierLaunchSavedOffline() = runBlocking {
        val app = RuntimeEnvironment.getApplication() as App
        app.database().use { db ->
            val photo = db.addFile("a leak".toByteArray(), "image/jpeg")
            db.space(CREW).jobs.create(Jobs(title = "Check the pump", photos = listOf(JobsPhotos(file = photo))))
        }
        app.opened = null
        assertTrue(File(app.noBackupFilesDir, "shapeshift.db").exists())
        assertEquals(1, app.database().status.first().pending)

        assertEquals(Result.success(), TestListenableWorkerBuilder<SyncWorker>(app).build().doWork())
        app.database().close()

        Shapeshift.open(File(app.cacheDir, "colleague"), SchemaV1) { reachTheNode() }.use { colleague ->
            colleague.sync()
            val job = colleague.space(CREW).jobs.find().single().value
            assertEquals("Check the pump", job.title)
            assertEquals("a leak", colleague.space(CREW).readFile(job.photos.single().file!!).decodeToString())
        }
    }
}
