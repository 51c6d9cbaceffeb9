package e2e

import (
	"testing"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestThePageOfAnotherTreasuryNamesThatTreasury(t *testing.T) {
	n, b := fundedPage(t)
	ours := n.library().Network().Trusted[0].String()
	_, err := chromedp.Call(b.ctx, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: `{
		const real = fetch;
		window.fetch = async (url, ...rest) => {
			const response = await real(url, ...rest);
			if (!String(url).endsWith("network.json")) return response;
			return new Response((await response.text()).replaceAll("` + ours + `", "` + client.Hash{1}.String() + `"));
		};
	}`})
	try.OK(t, err)
	b.reloads()
	b.shows("#balance-title", "in the treasury "+client.Hash{1}.String()[:8])
}
