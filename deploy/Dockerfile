# From the root of the repository:  docker build -f deploy/Dockerfile -t shapeshift .

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make build && mkdir /data

# The binary is static. It needs only the authorities that vouch for a JWKS URL.
FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/bin/shapeshift /shapeshift
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
ENV SHAPESHIFT_DATA=/data SHAPESHIFT_LOG_FORMAT=json
VOLUME /data
EXPOSE 7400 7500
ENTRYPOINT ["/shapeshift"]
CMD ["serve"]
