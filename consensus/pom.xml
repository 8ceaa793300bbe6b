<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>coop.cirrane</groupId>
    <artifactId>cirrane-parent</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>cirrane-consensus</artifactId>
  <description>Weighted Simplex, read barrier and recovery, without I/O</description>

  <dependencies>
    <dependency>
      <groupId>coop.cirrane</groupId>
      <artifactId>cirrane-ledger</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>coop.cirrane</groupId>
      <artifactId>cirrane-crypto</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>coop.cirrane</groupId>
      <artifactId>cirrane-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>coop.cirrane</groupId>
      <artifactId>cirrane-ledger</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <profile>
      <id>mutate-consensus</id>
      <properties>
        <mutation.skip>false</mutation.skip>
        <targetClasses>coop.cirrane.consensus.ballotsigning.*,coop.cirrane.consensus.safety.*,coop.cirrane.consensus.signing.*,coop.cirrane.consensus.recovery.*</targetClasses>
        <targetTests>coop.cirrane.consensus.ballotsigning.*Test,coop.cirrane.consensus.safety.*Test,coop.cirrane.consensus.signing.*Test,coop.cirrane.consensus.recovery.*Test,coop.cirrane.consensus.protocol.MessageCodecTest</targetTests>
      </properties>
    </profile>
  </profiles>
</project>
