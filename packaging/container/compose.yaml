# A trial network of four nodes. The first one's explorer is at http://127.0.0.1:7401/.
name: cirrane

x-node: &node
  image: cirrane
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  restart: unless-stopped
  stop_grace_period: 20s
  volumes: ["network:/var/lib/cirrane"]
  depends_on:
    ceremony: { condition: service_completed_successfully }

services:
  ceremony:
    image: cirrane
    build: { context: ../.., dockerfile: packaging/container/Dockerfile }
    entrypoint: [/usr/local/bin/run-ceremony, /var/lib/cirrane, north, east, south, west]
    working_dir: /var/lib/cirrane
    volumes: ["network:/var/lib/cirrane", "./run-ceremony:/usr/local/bin/run-ceremony:ro"]
  north:
    <<: *node
    command: [node, --config, /var/lib/cirrane/north/node.json]
    ports: ["127.0.0.1:7401:7401"]
  east:
    <<: *node
    command: [node, --config, /var/lib/cirrane/east/node.json]
  south:
    <<: *node
    command: [node, --config, /var/lib/cirrane/south/node.json]
  west:
    <<: *node
    command: [node, --config, /var/lib/cirrane/west/node.json]

volumes:
  network:
