# Build from the root of the unpacked archive: docker build -t cirrane -f packaging/container/Dockerfile .
FROM eclipse-temurin:25-jre
COPY bin /opt/cirrane/bin
COPY lib /opt/cirrane/lib
COPY notices /opt/cirrane/notices
ENV PATH=/opt/cirrane/bin:$PATH
# The first command creates the startup caches, so that a container never has to.
RUN cirrane --version \
  && useradd --uid 10001 --user-group --no-create-home cirrane \
  && install -d -o cirrane -g cirrane /var/lib/cirrane /etc/cirrane
USER 10001:10001
EXPOSE 7400 7401
ENTRYPOINT ["cirrane"]
CMD ["node", "--config", "/etc/cirrane/node.json", "--data-dir", "/var/lib/cirrane"]
