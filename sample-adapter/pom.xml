<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.crossvenue</groupId>
    <artifactId>crossvenue</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>crossvenue-sample-adapter</artifactId>
  <description>A small adapter to copy. The release archive has its sources.</description>
  <dependencies>
    <dependency>
      <groupId>io.crossvenue</groupId>
      <artifactId>crossvenue-venue-api</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.crossvenue</groupId>
      <artifactId>crossvenue-venue-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
