<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.crossvenue</groupId>
    <artifactId>crossvenue</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>crossvenue-config</artifactId>
  <description>The cluster's file, sheets, init and certificates.</description>
  <dependencies>
    <dependency>
      <groupId>io.crossvenue</groupId>
      <artifactId>crossvenue-router</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
    <dependency>
      <groupId>io.crossvenue</groupId>
      <artifactId>crossvenue-venue-fix</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
