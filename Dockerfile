# Builds an image that holds only the program. See docs/deploy.md.
FROM golang:1.26.8 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG RELEASE=unreleased
# Static and with cgo, for the reasons that scripts/release gives.
RUN CGO_ENABLED=1 go build -trimpath -tags netgo,osusergo -o /longshore \
    -ldflags="-s -w -extldflags=-static -X $(go list ./internal/version).release=$RELEASE" ./cmd/longshore

# This base adds the root certificates that object stores need, and a user.
FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /longshore /usr/local/bin/longshore
USER 65532:65532
ENV LONGSHORE_CLUSTER=/etc/longshore
EXPOSE 7400 7401
ENTRYPOINT ["/usr/local/bin/longshore"]
