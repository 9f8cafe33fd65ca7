package shapeshift

import android.content.Context
import java.io.File

/** Opens the app's database in a folder that Android does not back up, since two devices must never share one file's identity. */
suspend fun Shapeshift.Companion.open(context: Context, schema: Schema, configure: Options.() -> Unit): Shapeshift =
    open(File(context.noBackupFilesDir, "shapeshift.db"), schema, configure)
