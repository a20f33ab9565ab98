FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
ARG TARGETOS TARGETARCH VERSION=devel
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH \
    go build -tags noharness -trimpath -ldflags "-s -w -X main.version=$VERSION" -o /output/galewright ./cmd/galewright \
    && mkdir /output/empty

FROM scratch
# The system's authorities verify a webhook endpoint.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /output/galewright /galewright
COPY --from=build --chown=65532:65532 /output/empty /var/lib/galewright
COPY --from=build --chown=65532:65532 /output/empty /tmp
USER 65532:65532
ENTRYPOINT ["/galewright"]
