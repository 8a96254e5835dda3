<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.permacode</groupId>
    <artifactId>permacode</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>permacode-vectors</artifactId>
  <description>Hashing, packing and Snappy for processors with AVX2 or AVX-512.</description>

  <properties>
    <vectorFlags>--enable-native-access=ALL-UNNAMED --add-exports=java.base/jdk.internal.module=ALL-UNNAMED @${maven.multiModuleProjectDirectory}/bin/lib/vectors.flags</vectorFlags>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.permacode</groupId>
      <artifactId>permacode-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.xerial.snappy</groupId>
      <artifactId>snappy-java</artifactId>
      <version>1.1.10.12</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <compilerArgs>
            <arg>--add-modules=jdk.incubator.vector</arg>
            <arg>-Xlint:-incubating</arg>
          </compilerArgs>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <argLine>${vectorFlags}</argLine>
        </configuration>
        <executions>
          <execution>
            <id>avx2</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <argLine>${vectorFlags} -XX:+IgnoreUnrecognizedVMOptions -XX:UseAVX=2</argLine>
              <reportNameSuffix>avx2</reportNameSuffix>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
