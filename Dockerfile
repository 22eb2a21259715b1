# docker build -t cidrel .
FROM debian:12 AS build
WORKDIR /source
COPY . .
RUN scripts/build

FROM debian:12-slim
# An archive in an object store needs the certificate authorities.
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && install -d -o 7400 -g 7400 /var/lib/cidrel
COPY --from=build /source/build/release/cidrel /usr/bin/cidrel
USER 7400:7400
ENTRYPOINT ["cidrel"]
