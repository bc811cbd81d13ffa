# From the repository's root: docker build --file deploy/Dockerfile --tag quorumpay .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package quorumpay --no-default-features

FROM debian:bookworm-slim
# The S3 client needs the root certificates, which this image lacks.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/quorumpay /usr/local/bin/quorumpay
# The mounted key and state directories must belong to this user.
USER 10001:10001
WORKDIR /etc/quorumpay
ENTRYPOINT ["quorumpay"]
CMD ["--help"]
