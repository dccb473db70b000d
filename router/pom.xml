<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.crossvenue</groupId>
    <artifactId>crossvenue</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>crossvenue-router</artifactId>
  <description>Runs the core on replicated shards, and connects it to venues and fronts.</description>
  <dependencies>
    <dependency>
      <groupId>io.crossvenue</groupId>
      <artifactId>crossvenue-venue-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.crossvenue</groupId>
      <artifactId>crossvenue-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-cbor</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>io.crossvenue</groupId>
      <artifactId>crossvenue-virtual</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
