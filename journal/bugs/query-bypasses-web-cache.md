# A link with a query did not open the installed web phone

- **Found by** an independent tester of field failures (a model).
- **Symptom.** With `?fbclid=` in the link and a blocked web host, the browser showed its error page.
- **Cause.** The service worker's static route matched exact URLs, and sent every other request to the network.
- **Fix.** The route excludes URLs with a query, which the worker's own handler serves from the cache. The web host no longer sees the query.
- **Cost.** Such a link starts the service worker.
- **Tests.** `TestLinkWithAQueryOpensWithoutTheWebHost`.
