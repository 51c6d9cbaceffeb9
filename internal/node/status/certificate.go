package status

import (
	"time"

	"noterelay.example/noterelay/internal/node/web"
)

const renewWithin = 14 * 24 * time.Hour // as in deploy/alerts.yml

// NoteWebCertificate records when the certificate in use expires, and logs that if it is near or past.
func (n *Node) NoteWebCertificate(expires time.Time) {
	n.webExpiry.Store(expires.Unix())
	if warning := n.webCertificate().Warning; warning != "" {
		n.Log.Warn(warning, "expires", expires)
	}
}

// webCertificate returns nil if the node has none.
func (n *Node) webCertificate() *web.Certificate {
	expiry := n.webExpiry.Load()
	if expiry == 0 {
		return nil
	}
	c := &web.Certificate{Expires: time.Unix(expiry, 0).UTC()}
	if left := time.Until(c.Expires); left < 0 {
		c.Warning = "browsers refuse this node, since its web certificate has expired: renew web_cert, and reload the node"
	} else if left < renewWithin {
		c.Warning = "the web certificate expires soon: renew web_cert"
	}
	return c
}
