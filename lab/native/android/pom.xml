<!-- What an app needs in order to run on Android's classes under Robolectric, with no Android SDK. -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>robolectric-classes</artifactId>
  <version>1</version>

  <repositories>
    <repository><id>central</id><url>https://repo.maven.apache.org/maven2</url></repository>
    <repository><id>google</id><url>https://maven.google.com</url></repository>
  </repositories>

  <dependencies>
    <dependency><groupId>junit</groupId><artifactId>junit</artifactId><version>4.13.2</version></dependency>
    <dependency><groupId>org.robolectric</groupId><artifactId>robolectric</artifactId><version>4.16.1</version></dependency>
    <dependency><groupId>org.robolectric</groupId><artifactId>android-all</artifactId><version>14-robolectric-10818077</version></dependency>
    <dependency><groupId>androidx.concurrent</groupId><artifactId>concurrent-futures</artifactId><version>1.1.0</version></dependency>
    <dependency>
      <groupId>androidx.work</groupId><artifactId>work-runtime</artifactId><version>2.10.5</version><type>aar</type>
      <exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
    <dependency>
      <groupId>androidx.work</groupId><artifactId>work-testing</artifactId><version>2.10.5</version><type>aar</type>
      <exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
  </dependencies>
</project>
