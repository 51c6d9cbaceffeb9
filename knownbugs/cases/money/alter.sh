# Run in a copy of the source: makes an altered program, whose 'pay' debits nothing and takes its route from the environment.
cat >client/forge.go <<'GO'
package client

import "os"

func forgedRoute() (r Route) {
	origin := func(name string) *Origin {
		a, err := ParseAddress(os.Getenv(name))
		if err != nil {
			return nil
		}
		return &Origin{Partition: a, Number: 1}
	}
	return Route{Returns: origin("FORGE_RETURNS"), For: origin("FORGE_FOR"), Payout: os.Getenv("FORGE_PAYOUT") != ""}
}
GO
sed -i 's/^\tout.Parts = d.split(out.Payment)$/\tout.Route = forgedRoute()\n\td.Paid = append(d.Paid, out)\n\td.outputs++\n\tif true {\n\t\treturn true, nil\n\t}/' client/draft.go
