// The Android library: `gradle publishToMavenLocal`, with Gradle 8.13, Go, and Android's SDK and NDK.
// This build has never been run. Its Kotlin sources, but for src/, are those that are tested on the JVM.

plugins {
    id("com.android.library") version "8.13.0"
    kotlin("android") version "2.2.21"
    kotlin("plugin.serialization") version "2.2.21"
    `maven-publish`
}

group = "io.github.shapeshift-sync"
version = "0.5.0"

val oldestAndroid = 26
val nativeLibraries = layout.buildDirectory.dir("native").get().asFile

android {
    namespace = "shapeshift.android"
    compileSdk = 35
    ndkVersion = "27.2.12479018"
    defaultConfig {
        minSdk = oldestAndroid
        consumerProguardFiles("consumer-rules.pro")
    }
    compileOptions {
        sourceCompatibility = JavaVersion.VERSION_17
        targetCompatibility = JavaVersion.VERSION_17
    }
    sourceSets.getByName("main") {
        kotlin.srcDir("../src/main/kotlin")
        jniLibs.srcDir(nativeLibraries)
    }
    publishing { singleVariant("release") }
}

kotlin { jvmToolchain(17) }

dependencies {
    api("org.jetbrains.kotlinx:kotlinx-coroutines-android:1.10.2")
    api("org.jetbrains.kotlinx:kotlinx-serialization-json:1.9.0")
    implementation("net.java.dev.jna:jna:5.18.1@aar")
}

val buildNative by tasks.registering(Exec::class) {
    commandLine("./build-native.sh", android.ndkDirectory, oldestAndroid, nativeLibraries)
}

tasks.named("preBuild") { dependsOn(buildNative) }

publishing {
    publications.register<MavenPublication>("release") {
        afterEvaluate { from(components["release"]) }
    }
}
