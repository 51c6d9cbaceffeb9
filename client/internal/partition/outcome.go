package partition

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/clientcore/writer"
)

// resultOf is for one of the writer's own payments.
func (w *Writer) resultOf(r writer.Result) api.Result {
	result := api.ResultOf(r)
	api.SourceOf(&result).Payer = api.Payer{Chain: w.Key.Address(), Number: result.Number}
	return result
}
