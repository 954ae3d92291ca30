# A write lost its unknown fields

F1. Found by a model tester: a send with `attachments` got 201.

**Cause.** Only bodies with optional fields refused unknown ones, on the reasoning that a misspelt required field is reported as missing.
Routes without fields never read their body, so `PUT /following/{id}` lost any field too.

**Fix.** Every write parses its body, and refuses an unknown field by name. `every_write_refuses_an_unknown_field` takes the routes from
`/openapi.json`, so it covers later ones.

**Query parameters stay ignored.** The API has promised that since its first release, and cache busters and `EventSource` polyfills add their own. No write has a
query parameter, so none of a write's data belongs there. The price is that a misspelt `since` returns the first page.
