# A token can meet a limit that its sender cannot ask for

- **Found by** the test that compares builds, once it tagged its request.
- **How it shows.** A tagged request stores a message that is within 56 bytes of a later pull's `max_bytes`. That pull never gets the message, nor those behind it.
  The same bytes count in a subscriber without hooks, in a stream beyond an import, a leaf node, a subject mapping or a bridge, in a Kafka mirror, in an account's storage, and under a limit that is set later.
  Any call's token likewise counts towards the limit on headers of an HTTP/1.1 server without hooks, which announces none. That part is [a limit](../../docs/limits.md#what-a-service-can-notice).
- **Cause.** The token has to be in the stored message for the consumer to know its tag. The sender asks its own broker for limits, and none of these is known there.
- **Tried.** Only followed requests' messages have a token, and only [where the broker has room](../links.md#harmless-tokens). That ended the harm to all other requests.
  A hook that raised a pull's limit by 56 bytes got the tagged message through. But a pull of 1,000 bytes then also got an untagged message of 980, which the plain build's did not, so it was not kept.
  The server counts a message's subject, headers and body, and a pull cannot know which messages have a token. Carrying tokens outside the broker would end the bug, and is not built.
- **Test.** `pullAtLimit` of testdata/links/alike, with a tag.
