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

  <artifactId>cirrane-core</artifactId>
  <description>Types, canonical encoding, Merkle proofs and the receipt verifier</description>

  <dependencies>
    <dependency>
      <groupId>coop.cirrane</groupId>
      <artifactId>cirrane-crypto</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>coop.cirrane</groupId>
      <artifactId>cirrane-crypto</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>mutate-core</id>
      <properties>
        <mutation.skip>false</mutation.skip>
        <targetClasses>coop.cirrane.core.receipt.*Verifier,coop.cirrane.core.receipt.BallotColumn,coop.cirrane.core.receipt.*SignatureCache,coop.cirrane.core.receipt.ConsistencyProof,coop.cirrane.core.epoch.Quorums,coop.cirrane.core.*.EpochTransition,coop.cirrane.core.block.Head,coop.cirrane.core.vote.Certificate,coop.cirrane.core.vote.Statement</targetClasses>
        <targetTests>coop.cirrane.core.*Test</targetTests>
      </properties>
    </profile>
  </profiles>
</project>
