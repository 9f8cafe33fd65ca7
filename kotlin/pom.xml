<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.github.shapeshift-sync</groupId>
  <artifactId>shapeshift</artifactId>
  <version>0.5.0</version>
  <name>Shapeshift for Kotlin</name>
  <description>The offline-first client of Shapeshift, for the JVM.</description>

  <properties>
    <kotlin.version>2.2.21</kotlin.version>
    <kotlin.compiler.daemon>false</kotlin.compiler.daemon>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <dependencies>
    <dependency><groupId>org.jetbrains.kotlin</groupId><artifactId>kotlin-stdlib</artifactId><version>${kotlin.version}</version></dependency>
    <dependency><groupId>org.jetbrains.kotlinx</groupId><artifactId>kotlinx-coroutines-core-jvm</artifactId><version>1.10.2</version></dependency>
    <dependency><groupId>org.jetbrains.kotlinx</groupId><artifactId>kotlinx-serialization-json-jvm</artifactId><version>1.9.0</version></dependency>
    <dependency><groupId>net.java.dev.jna</groupId><artifactId>jna</artifactId><version>5.18.1</version></dependency>
  </dependencies>

  <build>
    <directory>../bin/kotlin/library</directory>
    <sourceDirectory>src/main/kotlin</sourceDirectory>
    <!-- The shared library, in a folder for each platform. `make kotlin` builds it for this machine's. -->
    <resources><resource><directory>../bin/kotlin/native</directory><excludes><exclude>**/*.h</exclude></excludes></resource></resources>
    <plugins>
      <plugin>
        <groupId>org.jetbrains.kotlin</groupId>
        <artifactId>kotlin-maven-plugin</artifactId>
        <version>${kotlin.version}</version>
        <executions><execution><phase>compile</phase><goals><goal>compile</goal></goals></execution></executions>
        <configuration>
          <jvmTarget>17</jvmTarget>
          <args><arg>-Werror</arg></args>
          <compilerPlugins><plugin>kotlinx-serialization</plugin></compilerPlugins>
        </configuration>
        <dependencies>
          <dependency><groupId>org.jetbrains.kotlin</groupId><artifactId>kotlin-maven-serialization</artifactId><version>${kotlin.version}</version></dependency>
        </dependencies>
      </plugin>
    </plugins>
  </build>
</project>
