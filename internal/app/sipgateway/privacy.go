package sipgateway

import (
	"regexp"
	"slices"
	"strings"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
)

const (
	anonymousUser = "anonymous"
	anonymousHost = "anonymous.invalid"
)

var (
	// anonymousNames are the user names and display names with which softphones hide the caller ID.
	anonymousNames = []string{anonymousUser, "restricted", "withheld", "private"}
	// disabledPrivacyValues are the only values that do not hide it.
	disabledPrivacyValues = []string{"", "none", "off", "no", "false"}
	// privacyPrefixes are the service codes that people dial before a number to hide it.
	privacyPrefixes = []string{"*67", "#31#", "*31#"}
	// privacyParameterPattern captures the value of a parameter in the result of listValues.
	privacyParameterPattern = regexp.MustCompile(`(?:^|;)privacy="?([^;">]*)`)
	// anonymousIdentityPattern matches an anonymous URI in the result of listValues.
	anonymousIdentityPattern = regexp.MustCompile(`sips?:anonymous@|@anonymous\.invalid`)
)

// requestsPrivacy reports whether the headers of request ask to withhold the caller ID. Any one request suffices, and so
// does one that is only partial, such as privacy=name: the callee gets the name and the address together or not at all.
func requestsPrivacy(request *sip.Request) bool {
	identities := listValues(request, "Remote-Party-ID", "RPID-Privacy", "P-Preferred-Identity", "P-Asserted-Identity")
	values := append(listValues(request, "Privacy", "Anonymity"), strings.ToLower(getParameter(request.Recipient.Headers, "privacy")))
	for _, identity := range identities {
		for _, match := range privacyParameterPattern.FindAllStringSubmatch(identity, -1) {
			values = append(values, match[1])
		}
	}
	from := request.From()
	return slices.ContainsFunc(values, func(value string) bool { return !slices.Contains(disabledPrivacyValues, value) }) ||
		slices.ContainsFunc(identities, anonymousIdentityPattern.MatchString) ||
		isAnonymousName(from.DisplayName) || isAnonymousName(unescapeText(from.Address.User)) || strings.EqualFold(from.Address.Host, anonymousHost)
}

func isAnonymousName(name string) bool {
	return slices.Contains(anonymousNames, strings.ToLower(strings.TrimSpace(name)))
}

// resolveCallee returns the address that invite dials, and whether the call must withhold the caller ID.
func (g *Gateway) resolveCallee(invite *sip.Request) (callee client.Address, isWithheld bool, err error) {
	dialed := unescapeText(invite.Recipient.User)
	isWithheld = g.config.WithholdCallerID || requestsPrivacy(invite)
	for _, prefix := range privacyPrefixes {
		if rest, hasPrefix := strings.CutPrefix(dialed, prefix); hasPrefix {
			dialed, isWithheld = rest, true
		}
	}
	callee, err = g.config.Contacts.GetBook().Resolve(dialed)
	return callee, isWithheld, err
}
