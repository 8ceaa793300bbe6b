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

  <artifactId>cirrane-ledger</artifactId>
  <description>Deterministic state machine: batches, tallies, epochs and entries</description>

  <dependencies>
    <dependency>
      <groupId>org.pcollections</groupId>
      <artifactId>pcollections</artifactId>
      <version>5.0.0</version>
    </dependency>
    <dependency>
      <groupId>coop.cirrane</groupId>
      <artifactId>cirrane-core</artifactId>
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
      <id>mutate-ledger</id>
      <properties>
        <mutation.skip>false</mutation.skip>
        <targetClasses>coop.cirrane.ledger.tally.Tally,coop.cirrane.ledger.tally.TallyRows,coop.cirrane.ledger.tally.TallyTable,coop.cirrane.ledger.tally.TallyCache,coop.cirrane.ledger.tally.TallyDelta,coop.cirrane.ledger.tally.Weights,coop.cirrane.ledger.tally.ColumnHasher,coop.cirrane.ledger.execution.OutcomeEvaluator,coop.cirrane.ledger.execution.BallotInputs</targetClasses>
        <targetTests>coop.cirrane.ledger.*Test</targetTests>
      </properties>
    </profile>
  </profiles>
</project>
