package auth

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4/jwt"
)

// payload is the claims of a token, in each of the shapes that identity providers give them.
type payload struct {
	jwt.Claims
	Spaces *spaceLists `json:"spaces,omitempty"`
	// These are for providers whose claims can only be text, or lists of text.
	SpacesRead      words `json:"spaces_read,omitempty"`
	SpacesWrite     words `json:"spaces_write,omitempty"`
	SpacesReadPart  words `json:"spaces_read_part,omitempty"`
	SpacesWritePart words `json:"spaces_write_part,omitempty"`

	// Scope is the standard name. Entra ID and Okta call it scp, and Entra ID gives a program roles instead.
	Scope any `json:"scope,omitempty"`
	Scp   any `json:"scp,omitempty"`
	Roles any `json:"roles,omitempty"`
}

// scopes passes over whatever is not text, since these claims have other uses too.
func (p *payload) scopes() (scopes []string) {
	for _, claim := range []any{p.Scope, p.Scp} {
		if text, ok := claim.(string); ok {
			scopes = append(scopes, strings.Fields(text)...)
		}
	}
	for _, claim := range []any{p.Scope, p.Scp, p.Roles} {
		list, _ := claim.([]any)
		for _, item := range list {
			if text, ok := item.(string); ok {
				scopes = append(scopes, text)
			}
		}
	}
	return scopes
}

// spaces also reports whether the token says anything about spaces, if only that it allows none.
func (p *payload) spaces() (all spaceLists, mentioned bool) {
	if p.Spaces != nil {
		all = *p.Spaces
	}
	all.Read, all.Write = slices.Concat(all.Read, p.SpacesRead), slices.Concat(all.Write, p.SpacesWrite)
	all.ReadPart, all.WritePart = slices.Concat(all.ReadPart, p.SpacesReadPart), slices.Concat(all.WritePart, p.SpacesWritePart)
	flat := []words{p.SpacesRead, p.SpacesWrite, p.SpacesReadPart, p.SpacesWritePart}
	return all, p.Spaces != nil || slices.ContainsFunc(flat, func(list words) bool { return list != nil })
}

// spaceLists is the claim "spaces".
type spaceLists struct {
	Read  words `json:"read,omitempty"`
	Write words `json:"write,omitempty"`

	ReadPart  words `json:"read_part,omitempty"`
	WritePart words `json:"write_part,omitempty"`
}

// UnmarshalJSON takes an object, or a string that holds one as JSON. It refuses an object that has only other
// keys, or a misspelt one, which would otherwise pass for the withdrawal of access.
func (s *spaceLists) UnmarshalJSON(data []byte) error {
	var text string
	if json.Unmarshal(data, &text) == nil {
		data = []byte(text)
	}
	var members map[string]json.RawMessage
	lists := map[string]*words{"read": &s.Read, "write": &s.Write, "read_part": &s.ReadPart, "write_part": &s.WritePart}
	err := json.Unmarshal(data, &members)
	keys := slices.Collect(maps.Keys(members))
	hasKnown := slices.ContainsFunc(keys, func(key string) bool { return lists[key] != nil })
	if err != nil || len(keys) > 0 && !hasKnown || slices.ContainsFunc(keys, isMisspelt) {
		return errors.New(`spaces must be an object such as {"read": ["north:*"], "write": ["north:crew-12"]}`)
	}
	for key, list := range lists {
		if members[key] != nil {
			if err := list.UnmarshalJSON(members[key]); err != nil {
				return err
			}
		}
	}
	return nil
}

func isMisspelt(key string) bool {
	meant := strings.TrimSuffix(strings.ToLower(key), "s")
	if verb, isPart := strings.CutSuffix(meant, "part"); isPart {
		meant = strings.TrimRight(verb, "_- ") + "_part"
	}
	return key != meant && slices.Contains([]string{"read", "write", "read_part", "write_part"}, meant)
}

// words is a list of names. Providers give it as an array, as a string of JSON, or as text with blanks or commas, which no space's name has.
// An item of an array is never split, since it may hold text that a user chose.
type words []string

func (w *words) UnmarshalJSON(data []byte) error {
	var text string
	var list []string
	if json.Unmarshal(data, &list) != nil {
		if json.Unmarshal(data, &text) != nil {
			return errors.New("spaces are listed in an array of strings, or in one string with blanks or commas between them")
		} else if json.Unmarshal([]byte(text), &list) != nil {
			list = append([]string{}, strings.Fields(strings.ReplaceAll(text, ",", " "))...)
		}
	}
	*w = list
	return nil
}

// ClaimedSubject returns the subject that a token names, or "". It checks nothing, so anybody can make it say anything.
func ClaimedSubject(token string) string {
	var claims struct {
		Subject string `json:"sub"`
	}
	if len(token) > MaxTokenBytes {
		return ""
	}
	parsed, err := jwt.ParseSigned(token, algorithms)
	if err != nil || parsed.UnsafeClaimsWithoutVerification(&claims) != nil || len(claims.Subject) > MaxSubjectBytes {
		return ""
	}
	return claims.Subject
}
