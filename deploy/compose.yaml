# Three voters on one machine, for trying things out. They take clients from that machine alone, without TLS.
name: worldkeep

x-common: &common
  image: worldkeep:0.5.0
  pull_policy: never
  volumes: [world:/world:ro]
  depends_on:
    keys: { condition: service_completed_successfully }
  environment: &addresses
    WORLDKEEP_NODES: voter1:7400,voter2:7400,voter3:7400
    WORLDKEEP__PEERS__VOTERS: >-
      [{ id = 1, address = "voter1:7500" }, { id = 2, address = "voter2:7500" }, { id = 3, address = "voter3:7500" }]

x-voter: &voter
  <<: *common
  restart: unless-stopped
  stop_grace_period: 30s
  ulimits: { nofile: 65536 }
  environment: &settings
    <<: *addresses
    WORLDKEEP__ROLE: voter
    WORLDKEEP__DATA: /data
    WORLDKEEP__PEERS__LISTEN: 0.0.0.0:7500
    WORLDKEEP__CLIENTS__TLS: "off"

services:
  keys:
    image: worldkeep:0.5.0
    build: { context: .., dockerfile: deploy/Dockerfile }
    pull_policy: never
    volumes: [world:/world]
    entrypoint: [sh, -c, test -d /world/keys || worldkeep init /world]

  voter1:
    <<: *voter
    environment: { <<: *settings, WORLDKEEP__ID: 1 }
    volumes: [world:/world:ro, data1:/data]
    ports: [127.0.0.1:7400:7400, 127.0.0.1:7400:7400/udp]

  voter2:
    <<: *voter
    environment: { <<: *settings, WORLDKEEP__ID: 2 }
    volumes: [world:/world:ro, data2:/data]
    ports: [127.0.0.1:7401:7400, 127.0.0.1:7401:7400/udp]

  voter3:
    <<: *voter
    environment: { <<: *settings, WORLDKEEP__ID: 3 }
    volumes: [world:/world:ro, data3:/data]
    ports: [127.0.0.1:7402:7400, 127.0.0.1:7402:7400/udp]

  # Founds the world if there is none, and takes other commands: docker compose run --rm worldkeep status
  worldkeep:
    <<: *common
    command: [found]
    restart: on-failure

volumes: { world: {}, data1: {}, data2: {}, data3: {} }
