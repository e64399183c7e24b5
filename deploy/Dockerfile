# From the repository's root: docker build --file deploy/Dockerfile --tag worldkeep:0.5.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry --mount=type=cache,target=/source/target \
    cargo build --release --locked --package worldkeep && cp target/release/worldkeep /usr/local/bin/

FROM debian:bookworm-slim
# For backups to S3.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /usr/local/bin/worldkeep /usr/local/bin/
COPY deploy/node.toml /etc/worldkeep/
# A new volume gets the owner of the directory that it covers.
RUN install --directory --owner 7400 --group 7400 /world /data
USER 7400:7400
ENV WORLDKEEP_KEYS=/world/keys
EXPOSE 7400 7400/udp 7500 7500/udp
ENTRYPOINT ["worldkeep"]
CMD ["node", "/etc/worldkeep/node.toml"]
