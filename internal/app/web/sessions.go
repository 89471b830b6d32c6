package web

import (
	"crypto/rand"
	"crypto/sha256"
	"io"
	"net/http"
	"strings"
	"sync"
)

// tokenHash is compared instead of a token, so that timing reveals nothing about the token.
type tokenHash [sha256.Size]byte

// sessions exchanges one-time login tokens for session tokens, which last as long as the process.
type sessions struct {
	onLoginToken func(token string)

	mu        sync.Mutex
	loginHash tokenHash
	hashes    map[tokenHash]bool
}

func newSessions(onLoginToken func(token string)) *sessions {
	s := &sessions{onLoginToken: onLoginToken, hashes: map[tokenHash]bool{}}
	s.replaceLoginTokenLocked()
	return s
}

func (s *sessions) replaceLoginTokenLocked() {
	token := rand.Text()
	s.loginHash = sha256.Sum256([]byte(token))
	s.onLoginToken(token)
}

func hashBearerToken(request *http.Request) tokenHash {
	return sha256.Sum256([]byte(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")))
}

func (s *sessions) handleLogin(writer http.ResponseWriter, request *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if hashBearerToken(request) != s.loginHash {
		http.Error(writer, "the login token is wrong or was already used", http.StatusUnauthorized)
		return
	}
	s.replaceLoginTokenLocked()
	token := rand.Text()
	s.hashes[sha256.Sum256([]byte(token))] = true
	_, _ = io.WriteString(writer, token) // The browser may have gone.
}

func (s *sessions) requireSession(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.mu.Lock()
		isValid := s.hashes[hashBearerToken(request)]
		s.mu.Unlock()
		if !isValid {
			http.Error(writer, "the request has no valid session token", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
