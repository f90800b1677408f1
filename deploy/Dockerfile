# Tested only with Buildah and local substitutes for both base images.
# From the repository root: docker build -f deploy/Dockerfile -t tilelog .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags=-s -o /tilelog ./cmd/tilelog && mkdir -m 0700 /empty

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /tilelog /usr/bin/tilelog
COPY --from=build --chown=65532:65532 /empty /var/lib/tilelog
VOLUME /var/lib/tilelog
EXPOSE 8400 8402 8403
ENTRYPOINT ["/usr/bin/tilelog"]
CMD ["serve", "--config", "/etc/tilelog/config.yaml"]
