// Package web serves the read-only dashboard, with one user's credentials, on a loopback address.
//
// The static files hold no data. Every other request needs a session token in its Authorization
// header, which the page obtains once with the token in the fragment of the login URL. There are no
// cookies, so other sites and other ports cannot make authenticated requests. Requests for any host
// but loopback are refused, which defeats DNS rebinding. The page inserts text only as text nodes,
// and its content security policy enforces that.
package web

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gang-cluster/gang/api/gangpb"
)

const (
	// requestTimeout is below that of the page, so that the page can show the cause.
	requestTimeout        = 3 * time.Second
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed static
var staticFiles embed.FS

// Cluster is the part of a client.Client that the dashboard uses.
type Cluster interface {
	gangpb.ClusterClient
	GetUserName() string
	GetTimeline(ctx context.Context, job *gangpb.Job, span time.Duration, startTime time.Time) (*gangpb.Timeline, error)
	ReadEvents(ctx context.Context, idOrName string, follow bool, handle func(*gangpb.Event) error) error
}

// Config configures a dashboard.
type Config struct {
	Cluster Cluster
	// ListenAddress must be on loopback, because the traffic is not encrypted.
	ListenAddress string
	// OnLoginURL receives a URL that admits one browser: at the start, and after each use.
	OnLoginURL func(loginURL string)
	// FormatError words an error of Cluster as the commands do.
	FormatError func(error) string
}

type server struct {
	cluster     Cluster
	formatError func(error) string
	events      eventLog
}

// Serve serves the dashboard until ctx ends, and then returns nil.
func Serve(ctx context.Context, config Config) error {
	if !isLoopback(config.ListenAddress) {
		return fmt.Errorf("listen address %q is not on loopback; reach a remote dashboard through `ssh -L`", config.ListenAddress)
	}
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	s := &server{cluster: config.Cluster, formatError: config.FormatError}
	logins := newSessions(func(token string) { config.OnLoginURL(fmt.Sprintf("http://%s/#token=%s", listener.Addr(), token)) })
	httpServer := &http.Server{Handler: s.newHandler(logins), ReadHeaderTimeout: requestTimeout}
	group, groupContext := errgroup.WithContext(ctx)
	context.AfterFunc(groupContext, func() { _ = httpServer.Close() })
	group.Go(func() error { return httpServer.Serve(listener) })
	group.Go(func() error { return s.cluster.ReadEvents(groupContext, "", true, s.events.add) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// isLoopback reports whether the host of address, with or without a port, is this machine's own.
func isLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

func (s *server) newHandler(logins *sessions) http.Handler {
	files, _ := fs.Sub(staticFiles, "static") // The name is a valid path.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("POST /api/session", logins.handleLogin)
	mux.Handle("GET /api/cluster", logins.requireSession(serveJSON(s, s.getCluster)))
	mux.Handle("GET /api/job", logins.requireSession(serveJSON(s, s.getJob)))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isLoopback(request.Host) {
			http.Error(writer, "the dashboard answers only at a loopback address", http.StatusForbidden)
			return
		}
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Referrer-Policy", "no-referrer")
		writer.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(writer, request)
	})
}

// errBadQuery marks a malformed query parameter.
var errBadQuery = errors.New("malformed query")

func serveJSON[Reply any](s *server, get func(context.Context, url.Values) (Reply, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		reply, err := get(ctx, request.URL.Query())
		switch {
		case err == nil:
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(reply) // The browser may have gone.
		case errors.Is(err, errBadQuery):
			http.Error(writer, err.Error(), http.StatusBadRequest)
		case status.Code(err) == codes.NotFound:
			http.Error(writer, status.Convert(err).Message(), http.StatusNotFound)
		case ctx.Err() != nil:
			message := fmt.Sprintf("the cluster is unavailable: no manager answered within %v; `gang doctor` checks the connection", requestTimeout)
			http.Error(writer, message, http.StatusBadGateway)
		default:
			http.Error(writer, s.formatError(err), http.StatusBadGateway)
		}
	})
}
