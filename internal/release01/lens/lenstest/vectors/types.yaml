about: dates, decimals, bytes, files and maps
migrations:
  - version: 1
    steps:
      - create: c
        fields: {day: date, price: {type: decimal, default: 0.10}, blob: bytes, photo: file, stock: {type: map, of: int}}
vectors:
  they are kept as written:
    - v1 creates: {day: "2028-02-29", blob: Zm8=, stock: {nuts: 3}}
    - v1 reads: {day: "2028-02-29", price: "0.10", blob: Zm8=, stock: {nuts: 3}}
  a day must exist:
    - v1 creates: {day: "2027-02-29"}
    - rejected: invalid
  a date has no time:
    - v1 creates: {day: "2027-02-28T00:00:00Z"}
    - rejected: invalid
  a decimal is text:
    - v1 creates: {price: 1.5}
    - rejected: invalid
  a decimal has no leading zero:
    - v1 creates: {price: "01.5"}
    - rejected: invalid
  bytes have padding:
    - v1 creates: {blob: Zm8}
    - rejected: invalid
  a file is a hash, a size and a media type:
    - v1 creates: {photo: "sha256:e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855:0:text/plain; charset=utf-8"}
    - v1 reads: {photo: "sha256:e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855:0:text/plain; charset=utf-8"}
  a file may be empty text:
    - v1 creates: {photo: ""}
    - v1 reads: {photo: ""}
  a file is not its name:
    - v1 creates: {photo: valve.jpg}
    - rejected: invalid
  a file's size has no leading zero:
    - v1 creates: {photo: "sha256:e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855:01:"}
    - rejected: invalid
  a file's media type is one line:
    - v1 creates: {photo: "sha256:e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855:1:image/png\n"}
    - rejected: invalid
  a map holds one type:
    - v1 creates: {stock: {nuts: many}}
    - rejected: invalid
