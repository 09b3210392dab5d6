# A truncated large value looks complete over HTTP/1.0 (U24)

A model tester of field conditions found it: curl exited with 0 after 425,984 of 1,048,576 bytes. The API signals a late failure by breaking the connection, which in
HTTP/1.0, without chunks or a length, is the normal end of a body.

An HTTP/1.0 request gets the value only when all of it has been read, with `Content-Length`, or else an error status. The same tester had a lead in the other direction: a
chunked PUT over HTTP/1.0 saved an empty value. A body over HTTP/1.0 needs `Content-Length`.

Test: `TestHTTP10GetsAWholeLargeValueOrAnError`. Cost: up to 1 MiB of memory for such a request, which does not stream.
