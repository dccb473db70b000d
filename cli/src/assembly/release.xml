<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
          xsi:schemaLocation="http://maven.apache.org/ASSEMBLY/2.2.0 https://maven.apache.org/xsd/assembly-2.2.0.xsd">
  <id>release</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <files>
    <file>
      <source>../crossvenue</source>
      <fileMode>0755</fileMode>
    </file>
    <!-- For those who write adapters. It is on no command's class path. -->
    <file>
      <source>../venue-testkit/target/crossvenue-venue-testkit-${project.version}.jar</source>
      <outputDirectory>lib/testkit</outputDirectory>
      <fileMode>0644</fileMode>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>..</directory>
      <outputDirectory>.</outputDirectory>
      <fileMode>0644</fileMode>
      <directoryMode>0755</directoryMode>
      <includes>
        <include>README.md</include>
        <include>CHANGELOG.md</include>
        <include>LICENSE</include>
        <include>deploy/**</include>
        <include>docs/**</include>
        <include>journal/**</include>
        <include>jvm/**</include>
        <include>scenarios/**</include>
      </includes>
      <!-- What init may have made from the example. -->
      <excludes>
        <exclude>**/credentials/**</exclude>
        <exclude>**/router-*/**</exclude>
      </excludes>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <fileMode>0644</fileMode>
      <excludes>
        <exclude>io.crossvenue:crossvenue-virtual</exclude>
        <exclude>io.crossvenue:crossvenue-venue</exclude>
        <exclude>io.crossvenue:crossvenue-lab</exclude>
        <exclude>io.crossvenue:crossvenue-cli</exclude>
      </excludes>
    </dependencySet>
    <!-- A router's class path leaves this folder out. -->
    <dependencySet>
      <outputDirectory>lib/lab</outputDirectory>
      <fileMode>0644</fileMode>
      <includes>
        <include>io.crossvenue:crossvenue-virtual</include>
        <include>io.crossvenue:crossvenue-venue</include>
        <include>io.crossvenue:crossvenue-lab</include>
        <include>io.crossvenue:crossvenue-cli</include>
      </includes>
    </dependencySet>
  </dependencySets>
</assembly>
