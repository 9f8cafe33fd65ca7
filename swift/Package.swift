// swift-tools-version:6.0
import PackageDescription

// The linker must be told where libshapeshift is: see docs/swift.md.
let package = Package(
    name: "Shapeshift",
    platforms: [.iOS(.v16), .macOS(.v13)],
    products: [.library(name: "Shapeshift", targets: ["Shapeshift"])],
    targets: [
        .systemLibrary(name: "CShapeshift"),
        .target(name: "Shapeshift", dependencies: ["CShapeshift"]),
    ]
)
