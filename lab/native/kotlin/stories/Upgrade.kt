// The launches of one tablet, each a process of its own, and of the office that watches it.

package stories

import java.io.File
import java.io.IOException
import kotlin.time.Duration.Companion.seconds
import kotlinx.coroutines.awaitCancellation
import kotlinx.coroutines.flow.first
import shapeshift.*
import v1.inspections as inspectionsV1
import v5.inspections as inspectionsV5
import v5.photos

private val picture = ByteArray(300_000) { (it * 31 % 251).toByte() }

private suspend fun Cluster.tablet(schema: Schema) = open("tablet", schema) { key = ByteArray(32) { 7 } }

suspend fun Cluster.download() = tablet(v1.SchemaV1).use { db ->
    db.space(CREW).inspectionsV1.create(v1.Inspections(id = "pump-7", title = "Pump 7", address = "5 High St, Leeds, LS1", status = "open"))
    check(db.syncOnce(PATIENCE).done)
}

/** It never ends, and is killed once it has said that it has saved. */
suspend fun Cluster.editOffline() {
    val db = tablet(v1.SchemaV1)
    val inspections = db.space(CREW).inspectionsV1
    val photo = db.addFile(File("camera.jpg").apply { writeBytes(picture) }, "image/jpeg")
    File("camera.jpg").delete()
    inspections.update(inspections.get("pump-7")!!) {
        copy(address = "5 High St, Hull, LS1", status = "WIP", pressurePsi = 100.0, photos = photos + v1.InspectionsPhotos(file = photo, caption = "Leak"))
    }
    println("saved")
    awaitCancellation()
}

suspend fun Cluster.reopen() {
    val office = open("office", v5.SchemaV5)
    val theirs = office.space(CREW).inspectionsV5
    office.syncOnce(PATIENCE)
    theirs.update(theirs.get("pump-7")!!) { copy(site = site.copy(postcode = "HU1"), priority = 1) }
    check(office.syncOnce(PATIENCE).done)

    same(refusal { open("tablet", v5.SchemaV5) { key = ByteArray(32) } }, "wrong_key")
    tablet(v5.SchemaV5).use { db ->
        val hers = db.space(CREW).inspectionsV5
        same(db.pending.first().map { it.version }, listOf(1))
        same(hers.get("pump-7")!!.value.site, v5.InspectionsSite(city = "Hull", postcode = "LS1", street = "5 High St"))
        check(db.space(CREW).readFile(db.space(CREW).photos.find().single().value.file!!).contentEquals(picture))
        same(db.syncOnce(PATIENCE).done, true)
        same(db.conflicts.first() + db.rejected.first(), emptyList())
        office.syncOnce(PATIENCE)
        same(hers.get("pump-7")!!.value, theirs.get("pump-7")!!.value)
    }

    with(theirs.get("pump-7")!!.value) {
        same(site, v5.InspectionsSite(city = "Hull", postcode = "HU1", street = "5 High St"))
        same(listOf(status, priority, Math.round(pressureKpa!!)), listOf(v5.InspectionsStatus.IN_PROGRESS, 1L, 689L))
    }
    val photo = office.space(CREW).photos.find { parent("pump-7") }.single().value
    office.space(CREW).copyFile(photo.file!!, File("downloaded.jpg"))
    check(photo.caption == "Leak" && File("downloaded.jpg").readBytes().contentEquals(picture))
    office.close()
}

/** A source of tokens that fails is asked again, and a sync that runs out of time says what is left. */
suspend fun Cluster.failingTokens() {
    var isSignedIn = false
    open("tokens", v1.SchemaV1) { token = { if (isSignedIn) signed else throw IOException("no signal") } }.use { db ->
        db.space(CREW).inspectionsV1.create(v1.Inspections(title = "Valve"))
        same(db.syncOnce(1.seconds).let { it.done to it.edits }, false to 1)
        isSignedIn = true
        check(db.syncOnce(PATIENCE).done)
    }
}
