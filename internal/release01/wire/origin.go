package wire

import "strings"

// DialledParameter is the query parameter of [Path] in which a device that offers to move gives the URL that it dialled.
const DialledParameter = "at"

// IsSecure reports whether a node's URL uses TLS.
func IsSecure(url string) bool {
	scheme, _, _ := strings.Cut(strings.ToLower(url), "://")
	return scheme == "https" || scheme == "wss"
}

// SameOrigin reports whether two URLs of nodes name one host and port, and either both use TLS or neither does.
func SameOrigin(a, b string) bool {
	return IsSecure(a) == IsSecure(b) && hostOf(a) != "" && strings.EqualFold(hostOf(a), hostOf(b))
}

func hostOf(url string) string {
	_, rest, _ := strings.Cut(url, "://")
	host, _, _ := strings.Cut(rest, "/")
	return host
}
