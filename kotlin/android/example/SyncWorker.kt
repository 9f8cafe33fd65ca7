// Sends a tablet's work when it next has a network, even if the app is not open. Copy it into an app that depends on
// androidx.work:work-runtime-ktx, and call SyncWorker.schedule after each save. It has run only under Robolectric, and schedule has not.

import android.content.Context
import androidx.work.*
import kotlin.time.Duration.Companion.minutes
import shapeshift.Shapeshift

/** The Application implements it. A file can be open only once, so the screens and the worker share one database. */
interface HasDatabase {
    suspend fun database(): Shapeshift
}

class SyncWorker(context: Context, parameters: WorkerParameters) : CoroutineWorker(context, parameters) {
    override suspend fun doWork(): Result {
        val db = (applicationContext as HasDatabase).database()
        // Android stops a worker after ten minutes. All progress is stored as it is made.
        return if (db.syncOnce(9.minutes).done) Result.success() else Result.retry()
    }

    companion object {
        fun schedule(context: Context) {
            val online = Constraints.Builder().setRequiredNetworkType(NetworkType.CONNECTED).build()
            val request = OneTimeWorkRequestBuilder<SyncWorker>().setConstraints(online).build()
            WorkManager.getInstance(context).enqueueUniqueWork("shapeshift-sync", ExistingWorkPolicy.REPLACE, request)
        }
    }
}
