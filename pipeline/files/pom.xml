<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.permacode</groupId>
    <artifactId>permacode</artifactId>
    <version>0.5.0-dev</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>permacode-pipeline</artifactId>
  <description>Files in, codes and bitmaps out.</description>
  <dependencies>
    <dependency>
      <groupId>dev.permacode</groupId>
      <artifactId>permacode-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.permacode</groupId>
      <artifactId>permacode-formats</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <version>3.3.0</version>
    </dependency>
  </dependencies>
</project>
