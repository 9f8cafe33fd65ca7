# JNA finds these by their names.
-keep class com.sun.jna.** { *; }
-keep class shapeshift.Library { *; }
-dontwarn java.awt.**
