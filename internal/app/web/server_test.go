package web

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

// sendRequest sets the Host header if host is not empty.
func sendRequest(t *testing.T, method, url, host, token string) (statusCode int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Host = host
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(contents)
}

func TestDataNeedsASessionAndALoopbackHost(t *testing.T) {
	baseURL, loginToken, _ := strings.Cut(<-startDashboard(t, newFakeCluster()), "#token=")
	statusCode, session := sendRequest(t, http.MethodPost, baseURL+"api/session", "", loginToken)
	if statusCode != http.StatusOK {
		t.Fatalf("login: status %d", statusCode)
	}
	const jobPath = "api/job?span_milliseconds=360000&start_milliseconds=0&job="
	for name, test := range map[string]struct {
		method, path, host, token string
		expected                  int
	}{
		"session":            {http.MethodGet, "api/cluster", "", session, http.StatusOK},
		"forwarded port":     {http.MethodGet, jobPath + "j1", "localhost:9000", session, http.StatusOK},
		"no token":           {http.MethodGet, "api/cluster", "", "", http.StatusUnauthorized},
		"job without token":  {http.MethodGet, jobPath + "j1", "", "", http.StatusUnauthorized},
		"login token reused": {http.MethodPost, "api/session", "", loginToken, http.StatusUnauthorized},
		"login token as key": {http.MethodGet, "api/cluster", "", loginToken, http.StatusUnauthorized},
		"other host":         {http.MethodGet, "api/cluster", "localhost.example", session, http.StatusForbidden},
		"unknown job":        {http.MethodGet, jobPath + "none", "", session, http.StatusNotFound},
		"malformed query":    {http.MethodGet, "api/job?job=j1", "", session, http.StatusBadRequest},
	} {
		if actual, body := sendRequest(t, test.method, baseURL+test.path, test.host, test.token); actual != test.expected {
			t.Errorf("%s: status %d, expected %d: %.100s", name, actual, test.expected, body)
		}
	}
}

func TestOnlyLoopbackAddressesQualify(t *testing.T) {
	for address, expected := range map[string]bool{
		"localhost:0": true, "127.0.0.1": true, "[::1]:80": true, ":7480": false, "0.0.0.0:7480": false, "127.0.0.1.example:80": false, "": false,
	} {
		if actual := isLoopback(address); actual != expected {
			t.Errorf("isLoopback(%q) = %t, expected %t", address, actual, expected)
		}
	}
}
