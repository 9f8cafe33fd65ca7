// The functions of libshapeshift. client/native/abi.go says what passes through them.
#include <stdint.h>

int64_t shapeshift_new(void);
int32_t shapeshift_write(int64_t port, const uint8_t *request, int32_t length);
int32_t shapeshift_read(int64_t port, uint8_t *buffer, int32_t capacity);
